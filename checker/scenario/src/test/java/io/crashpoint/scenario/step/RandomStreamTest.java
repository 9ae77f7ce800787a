package io.crashpoint.scenario.step;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.commons.rng.core.source64.SplitMix64;
import org.junit.jupiter.api.Test;

final class RandomStreamTest {
  @Test
  void drawsTheBytesOfSplitMix64AtEveryLength() {
    RandomStream random = new RandomStream(1, "bytes", 0);
    SplitMix64 reference = new SplitMix64(RandomStream.deriveSeed(1, "bytes", 0));
    for (int length = 0; length <= 3 * Long.BYTES; length++) {
      byte[] actual = new byte[length];
      byte[] expected = new byte[length];
      random.nextBytes(actual);
      reference.nextBytes(expected);
      assertThat(actual).isEqualTo(expected);
    }
  }

  @Test
  void wholePercentsInPartsPerMillionConsumeTheSameValues() {
    RandomStream percents = new RandomStream(1, "test", 0);
    RandomStream parts = new RandomStream(1, "test", 0);
    for (long index = 0; index < 10_000; index++) {
      long percent = index % 101;
      assertThat(parts.drawPartsPerMillion(percent * 10_000))
          .isEqualTo(percents.drawPercent(percent));
    }
  }

  @Test
  void drawsAFractionOfAPercent() {
    RandomStream random = new RandomStream(1, "test", 0);
    int hitCount = 0;
    for (int index = 0; index < 1_000_000; index++) {
      hitCount += random.drawPartsPerMillion(5_000) ? 1 : 0;
    }
    assertThat(hitCount).isBetween(4_600, 5_400);
  }
}
