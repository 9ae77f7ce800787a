package io.crashpoint.sandbox.runtime;

import java.util.Locale;
import java.util.TimeZone;

/**
 * Sets the JVM's default locale and zone to {@code Locale.US} and UTC while any target is loaded.
 * Classes of the JDK, such as {@code Scanner}, read them at call sites that are not rewritten.
 */
public final class JvmDefaults {
  private static int targetCount;
  private static Runnable restoreAction = () -> {};

  private JvmDefaults() {}

  /** Sets the defaults until the matching call of {@link #releaseDefaults}. */
  public static synchronized void acquireDefaults() {
    if (targetCount++ == 0) {
      Locale locale = Locale.getDefault();
      Locale displayLocale = Locale.getDefault(Locale.Category.DISPLAY);
      Locale formatLocale = Locale.getDefault(Locale.Category.FORMAT);
      TimeZone zone = TimeZone.getDefault();
      restoreAction =
          () -> {
            Locale.setDefault(locale);
            Locale.setDefault(Locale.Category.DISPLAY, displayLocale);
            Locale.setDefault(Locale.Category.FORMAT, formatLocale);
            TimeZone.setDefault(zone);
          };
    }
    Locale.setDefault(Locale.US);
    TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
  }

  /** After the last target, restores the host's defaults for other tests in the same JVM. */
  public static synchronized void releaseDefaults() {
    if (--targetCount == 0) {
      restoreAction.run();
    }
  }
}
