package io.crashpoint.sandbox.time;

import io.crashpoint.sandbox.runtime.JdkGlobals;
import io.crashpoint.sandbox.runtime.LocaleCalls;
import io.crashpoint.sandbox.runtime.Replaces;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Comparator;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.TimeZone;
import java.util.zip.ZipEntry;
import org.jspecify.annotations.Nullable;

/** Replaces the calls in which the JDK itself reads the clock, or the host's zone or locale. */
public final class DateCalls {
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("EEE MMM dd HH:mm:ss 'UTC' y", Locale.US)
          .withZone(ZoneOffset.UTC);

  private DateCalls() {}

  @Replaces(ZoneId.class)
  public static ZoneId systemDefault() {
    return JdkGlobals.getCurrent().getZoneId();
  }

  @Replaces(TimeZone.class)
  public static TimeZone getDefault() {
    return JdkGlobals.getCurrent().getTimeZone();
  }

  @Replaces(TimeZone.class)
  public static void setDefault(@Nullable TimeZone zone) {
    JdkGlobals.getCurrent().setTimeZone(zone);
  }

  @Replaces({Calendar.class, GregorianCalendar.class})
  public static Calendar getInstance() {
    return getInstance(getDefault());
  }

  @Replaces({Calendar.class, GregorianCalendar.class})
  public static Calendar getInstance(TimeZone zone) {
    return getInstance(zone, LocaleCalls.getFormatLocale());
  }

  @Replaces({Calendar.class, GregorianCalendar.class})
  public static Calendar getInstance(Locale locale) {
    return getInstance(getDefault(), locale);
  }

  @Replaces({Calendar.class, GregorianCalendar.class})
  public static Calendar getInstance(TimeZone zone, Locale locale) {
    Calendar calendar = Calendar.getInstance(zone, locale);
    calendar.setTimeInMillis(ClockCalls.currentTimeMillis());
    return calendar;
  }

  /** Gives {@code entry} the node's time if it has none, before the JDK gives it the host's. */
  public static ZipEntry setDefaultTime(ZipEntry entry) {
    if (entry.getTime() == -1) {
      entry.setTime(ClockCalls.currentTimeMillis());
    }
    return entry;
  }

  @Replaces(Properties.class)
  public static void store(Properties properties, OutputStream output, @Nullable String comments)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    copyProperties(properties).store(bytes, comments);
    output.write(
        normalizeProperties(bytes.toString(StandardCharsets.ISO_8859_1))
            .getBytes(StandardCharsets.ISO_8859_1));
    output.flush();
  }

  @Replaces(Properties.class)
  public static void store(Properties properties, Writer writer, @Nullable String comments)
      throws IOException {
    StringWriter text = new StringWriter();
    copyProperties(properties).store(text, comments);
    writer.write(normalizeProperties(text.toString()));
    writer.flush();
  }

  /**
   * The {@code super.store} of a subclass is replaced too, so calling its override would recurse.
   */
  private static Properties copyProperties(Properties properties) {
    Properties copy = new Properties();
    copy.putAll(properties);
    return copy;
  }

  /** Puts the node's date in the last comment, and sorts the entries, as only later JDKs do. */
  private static String normalizeProperties(String text) {
    List<String> lines = new ArrayList<>(text.lines().toList());
    int commentCount =
        (int) text.lines().takeWhile(line -> line.startsWith("#") || line.startsWith("!")).count();
    lines.set(commentCount - 1, "#" + DATE_FORMAT.format(ClockCalls.now()));
    lines
        .subList(commentCount, lines.size())
        .sort(Comparator.comparing(line -> line.replace('=', '\0')));
    return String.join("\n", lines) + "\n";
  }
}
