package io.crashpoint.sandbox.runtime;

import java.util.Locale;
import java.util.Objects;

/**
 * Replaces the host's locale, so that a name that a target formats is the same on every machine.
 */
@SuppressWarnings("AnnotateFormatMethod") // The callers are rewritten bytecode.
public final class LocaleCalls {
  private LocaleCalls() {}

  @Replaces(Locale.class)
  public static Locale getDefault() {
    return JdkGlobals.getCurrent().locale;
  }

  @Replaces(Locale.class)
  public static Locale getDefault(Locale.Category category) {
    return category == Locale.Category.FORMAT
        ? getFormatLocale()
        : JdkGlobals.getCurrent().displayLocale;
  }

  public static Locale getFormatLocale() {
    return JdkGlobals.getCurrent().formatLocale;
  }

  @Replaces(Locale.class)
  public static void setDefault(Locale locale) {
    setDefault(Locale.Category.DISPLAY, locale);
    setDefault(Locale.Category.FORMAT, locale);
    JdkGlobals.getCurrent().locale = locale;
  }

  @Replaces(Locale.class)
  public static void setDefault(Locale.Category category, Locale locale) {
    if (category == Locale.Category.FORMAT) {
      JdkGlobals.getCurrent().formatLocale = Objects.requireNonNull(locale);
    } else {
      JdkGlobals.getCurrent().displayLocale = Objects.requireNonNull(locale);
    }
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
    return String.format(getFormatLocale(), format, arguments);
  }

  @Replaces(String.class)
  public static String formatted(String format, Object... arguments) {
    return String.format(getFormatLocale(), format, arguments);
  }
}
