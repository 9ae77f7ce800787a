package io.crashpoint.sandbox.runtime;

import io.crashpoint.sandbox.memory.UnsafeAccess;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.TimeZone;

/**
 * Sets the JVM's default locale, zone and charset to {@code Locale.US}, UTC and UTF-8 while any
 * target is loaded. Classes of the JDK, such as {@code Scanner}, read them at call sites that are
 * not rewritten.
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
      Charset charset = Charset.defaultCharset();
      restoreAction =
          () -> {
            Locale.setDefault(locale);
            Locale.setDefault(Locale.Category.DISPLAY, displayLocale);
            Locale.setDefault(Locale.Category.FORMAT, formatLocale);
            TimeZone.setDefault(zone);
            setCharset(charset);
          };
    }
    Locale.setDefault(Locale.US);
    TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
    setCharset(StandardCharsets.UTF_8);
  }

  /** Java 17 takes its default from the host's locale, and has no method that changes it. */
  private static void setCharset(Charset charset) {
    if (!Charset.defaultCharset().equals(charset)) {
      UnsafeAccess.setStaticField(Charset.class, "defaultCharset", charset);
    }
  }

  /** After the last target, restores the host's defaults for other tests in the same JVM. */
  public static synchronized void releaseDefaults() {
    if (--targetCount == 0) {
      restoreAction.run();
    }
  }
}
