package io.crashpoint.campaign.local;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A timeout that does not count the time in which this process is paused. One thread samples it.
 */
final class SampledTimeout {
  /** Samples are more frequent than this, so a longer interval is a pause. */
  private static final Duration MAX_SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final Duration timeout;
  private final AtomicLong remainingNanos;
  private long lastElapsedNanos;

  SampledTimeout(Duration timeout) {
    this.timeout = timeout;
    remainingNanos = new AtomicLong(timeout.toNanos());
  }

  /** Any thread may call it. */
  void restartTimeout() {
    remainingNanos.set(timeout.toNanos());
  }

  /** {@code elapsedNanos} is the real time since the timeout's start, and negative before it. */
  void addSample(long elapsedNanos) {
    if (elapsedNanos > lastElapsedNanos) {
      remainingNanos.addAndGet(
          -Math.min(elapsedNanos - lastElapsedNanos, MAX_SAMPLE_INTERVAL.toNanos()));
      lastElapsedNanos = elapsedNanos;
    }
  }

  boolean hasExpired() {
    return remainingNanos.get() < 0;
  }
}
