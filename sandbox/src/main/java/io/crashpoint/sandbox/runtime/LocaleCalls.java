package io.crashpoint.sandbox.runtime;

import java.util.Locale;

/**
 * Replaces the host's locale, so that a name that a target formats is the same on every machine.
 */
@SuppressWarnings("AnnotateFormatMethod") // The callers are rewritten bytecode.
public final class LocaleCalls {
  private LocaleCalls() {}

  @Replaces(Locale.class)
  public static Locale getDefault() {
    return Locale.US;
  }

  @Replaces(Locale.class)
  public static Locale getDefault(Locale.Category category) {
    return getDefault();
  }

  @Replaces(String.class)
  public static String toLowerCase(String text) {
    return text.toLowerCase(getDefault());
  }

  @Replaces(String.class)
  public static String toUpperCase(String text) {
    return text.toUpperCase(getDefault());
  }

  @Replaces(String.class)
  public static String format(String format, Object... arguments) {
    return String.format(getDefault(), format, arguments);
  }

  @Replaces(String.class)
  public static String formatted(String format, Object... arguments) {
    return String.format(getDefault(), format, arguments);
  }
}
