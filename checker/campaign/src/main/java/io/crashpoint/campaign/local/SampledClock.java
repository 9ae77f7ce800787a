package io.crashpoint.campaign.local;

import java.time.Duration;

/**
 * A campaign's elapsed time. Beyond the limit of its search, it omits the time in which this
 * process is paused, so that a pause makes no run overdue. One thread samples it, and any may read
 * it.
 */
final class SampledClock {
  /** Samples are more frequent than this, so a longer interval is a pause. */
  private static final Duration MAX_SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final long limitNanos;
  private long lastElapsedNanos;
  private volatile Duration time = Duration.ZERO;

  SampledClock(long limitNanos) {
    this.limitNanos = limitNanos;
  }

  /** {@code elapsedNanos} is the real time since the campaign's start. */
  void addSample(long elapsedNanos) {
    long overtimeNanos = elapsedNanos - Math.max(limitNanos, lastElapsedNanos);
    time =
        elapsedNanos <= limitNanos
            ? Duration.ofNanos(elapsedNanos)
            : Duration.ofNanos(
                Math.max(limitNanos, time.toNanos())
                    + Math.min(overtimeNanos, MAX_SAMPLE_INTERVAL.toNanos()));
    lastElapsedNanos = elapsedNanos;
  }

  Duration getTime() {
    return time;
  }

  /** Returns whether {@code timeout} has elapsed since both {@code startTime} and the limit. */
  boolean hasElapsedSince(Duration startTime, Duration timeout) {
    return time.toNanos() - Math.max(limitNanos, startTime.toNanos()) > timeout.toNanos();
  }
}
