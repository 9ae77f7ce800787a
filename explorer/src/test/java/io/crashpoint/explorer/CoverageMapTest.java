package io.crashpoint.explorer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CoverageMapTest {
  @Test
  void hidesKeysOfLaterRounds() {
    CoverageMap coverage = new CoverageMap();
    for (int round = 0; round < 10; round++) {
      coverage.addKeys(round, new SplittableRandom(round).longs(1000).toArray());
    }
    for (int round = 0; round < 10; round++) {
      for (long key : new SplittableRandom(round).longs(1000).toArray()) {
        assertThat(coverage.isKnown(key, round)).isTrue();
        assertThat(coverage.isKnown(key, round - 1)).isFalse();
      }
    }
    assertThat(coverage.isKnown(0, 9)).isFalse();
  }
}
