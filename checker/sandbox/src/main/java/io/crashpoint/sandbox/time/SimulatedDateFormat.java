package io.crashpoint.sandbox.time;

import io.crashpoint.sandbox.runtime.LocaleCalls;
import java.text.DateFormatSymbols;
import java.text.SimpleDateFormat;
import java.util.Locale;

/** Replaces {@link SimpleDateFormat}, with the node's zone and locale as its defaults. */
public class SimulatedDateFormat extends SimpleDateFormat {
  private static final long serialVersionUID = 1;

  public SimulatedDateFormat() {
    this("M/d/yy, h:mm a");
  }

  public SimulatedDateFormat(String pattern) {
    this(pattern, LocaleCalls.getFormatLocale());
  }

  public SimulatedDateFormat(String pattern, DateFormatSymbols symbols) {
    this(pattern);
    setDateFormatSymbols(symbols);
  }

  public SimulatedDateFormat(String pattern, Locale locale) {
    super(pattern, locale);
    setTimeZone(DateCalls.getDefault());
  }
}
