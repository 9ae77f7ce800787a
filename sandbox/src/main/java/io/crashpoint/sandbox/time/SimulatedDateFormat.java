package io.crashpoint.sandbox.time;

import java.text.DateFormatSymbols;
import java.text.SimpleDateFormat;
import java.util.Locale;

/** Replaces {@link SimpleDateFormat}, with UTC and the US locale as its defaults. */
public class SimulatedDateFormat extends SimpleDateFormat {
  private static final long serialVersionUID = 1;

  public SimulatedDateFormat() {
    this("M/d/yy, h:mm a");
  }

  public SimulatedDateFormat(String pattern) {
    this(pattern, Locale.US);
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
