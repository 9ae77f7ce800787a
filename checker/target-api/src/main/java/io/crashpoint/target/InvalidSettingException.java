package io.crashpoint.target;

/** A library setting has an unusable value. This is bad input, never a failure of the library. */
public final class InvalidSettingException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public InvalidSettingException(String name, String value, String expected) {
    super("library setting '" + name + "' is '" + value + "'; expected " + expected);
  }
}
