package io.crashpoint.explorer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CoverageMapTest {
  @Test
  void hidesKeysOfLaterRounds() {
    CoverageMap knowledge = new CoverageMap();
    for (int round = 0; round < 10; round++) {
      knowledge.addKeys(round, new SplittableRandom(round).longs(1000).toArray());
    }
    for (int round = 0; round < 10; round++) {
      for (long key : new SplittableRandom(round).longs(1000).toArray()) {
        assertThat(knowledge.isKnown(key, round)).isTrue();
        assertThat(knowledge.isKnown(key, round - 1)).isFalse();
      }
    }
    assertThat(knowledge.isKnown(0, 9)).isFalse();
  }
}
