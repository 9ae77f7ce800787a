package io.crashpoint.campaign.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SampledTimeoutTest {
  @Test
  void countsSampledTimeButNotAPause() {
    SampledTimeout timeout = new SampledTimeout(Duration.ofSeconds(60));
    timeout.addSample(Duration.ofSeconds(-5).toNanos());
    timeout.addSample(Duration.ofHours(1).toNanos());
    assertThat(timeout.hasExpired()).isFalse();

    for (int index = 1; index <= 150; index++) {
      timeout.addSample(Duration.ofHours(1).plusMillis(400L * index).toNanos());
    }
    assertThat(timeout.hasExpired()).isTrue();
  }

  @Test
  void restartsWithTheWholeTimeout() {
    SampledTimeout timeout = new SampledTimeout(Duration.ofNanos(10));
    timeout.addSample(9);
    timeout.restartTimeout();
    timeout.addSample(19);
    assertThat(timeout.hasExpired()).isFalse();
    timeout.addSample(20);
    assertThat(timeout.hasExpired()).isTrue();
  }
}
