package io.crashpoint.scenario.setting;

import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** Converts durations to and from microseconds, the unit of virtual time. */
public final class Durations {
  private Durations() {}

  public static long toMicros(Duration duration) {
    return duration.getSeconds() * ValueType.SECOND + duration.getNano() / 1_000;
  }

  public static Duration fromMicros(long micros) {
    return Duration.of(micros, ChronoUnit.MICROS);
  }
}
