package io.crashpoint.campaign.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SampledClockTest {
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SampledClock clock = new SampledClock(LIMIT.toNanos());

  @Test
  void countsSampledTimeButNotAPauseAfterTheLimit() {
    clock.addSample(Duration.ofSeconds(4).toNanos());
    assertThat(clock.getTime()).hasSeconds(4);
    clock.addSample(Duration.ofHours(1).toNanos());
    assertThat(clock.getTime()).hasSeconds(6);
    assertThat(clock.hasElapsedSince(Duration.ZERO, TIMEOUT)).isFalse();

    for (int index = 1; index <= 150; index++) {
      clock.addSample(Duration.ofHours(1).plusMillis(400L * index).toNanos());
    }

    assertThat(clock.getTime()).hasSeconds(66);
    assertThat(clock.hasElapsedSince(Duration.ZERO, TIMEOUT)).isTrue();
  }

  @Test
  void timeoutCountsFromTheLaterOfItsStartAndTheLimit() {
    for (int seconds = 1; seconds <= 65; seconds++) {
      clock.addSample(Duration.ofSeconds(seconds).toNanos());
    }
    assertThat(clock.hasElapsedSince(Duration.ZERO, TIMEOUT)).isFalse();

    clock.addSample(Duration.ofSeconds(66).toNanos());

    assertThat(clock.hasElapsedSince(Duration.ZERO, TIMEOUT)).isTrue();
    assertThat(clock.hasElapsedSince(Duration.ofSeconds(6), TIMEOUT)).isFalse();
  }
}
