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
}
