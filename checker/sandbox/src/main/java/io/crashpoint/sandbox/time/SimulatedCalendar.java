package io.crashpoint.sandbox.time;

import io.crashpoint.sandbox.runtime.LocaleCalls;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.TimeZone;

/** Replaces {@link GregorianCalendar}, with the node's clock, zone and locale as its defaults. */
public class SimulatedCalendar extends GregorianCalendar {
  private static final long serialVersionUID = 1;

  public SimulatedCalendar() {
    this(LocaleCalls.getFormatLocale());
  }

  public SimulatedCalendar(Locale locale) {
    this(DateCalls.getDefault(), locale);
  }

  public SimulatedCalendar(TimeZone zone) {
    this(zone, LocaleCalls.getFormatLocale());
  }

  public SimulatedCalendar(TimeZone zone, Locale locale) {
    super(zone, locale);
    setTimeInMillis(ClockCalls.currentTimeMillis());
  }

  public SimulatedCalendar(int year, int month, int day) {
    this(year, month, day, 0, 0);
  }

  public SimulatedCalendar(int year, int month, int day, int hour, int minute) {
    this(year, month, day, hour, minute, 0);
  }

  public SimulatedCalendar(int year, int month, int day, int hour, int minute, int second) {
    this();
    clear();
    set(year, month, day, hour, minute, second);
  }
}
