package io.crashpoint.scenario.config;

/** A configuration, seed or other user input is invalid. The message names the cause. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }
}
