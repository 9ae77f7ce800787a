package io.crashpoint.explorer.strategy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HashCountersTest {
  @Test
  void countsLikeMapWhileGrowing() {
    HashCounters counters = new HashCounters();
    Map<Long, Integer> expected = new HashMap<>();
    for (long hash : new Random(1).longs(10_000, -1_000, 1_000).map(key -> key << 4).toArray()) {
      assertEquals(expected.getOrDefault(hash, 0), counters.getCount(hash));
      assertEquals(expected.merge(hash, 1, Integer::sum), counters.incrementCount(hash));
    }
  }
}
