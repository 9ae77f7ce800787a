package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.StateKey;
import io.crashpoint.trace.Digests;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Counts distinct recovered states in bounded space, from the smallest of their keys. The count is
 * exact up to {@link #MAX_KEY_COUNT}, and then has a standard error of 1.6%.
 */
final class StateSample {
  private static final int MAX_KEY_COUNT = 4_096;

  private long[] keys = new long[0];

  /** Returns a uniform, non-negative key for {@code stateKey}. */
  static long computeKey(StateKey stateKey) {
    return Digests.combine(stateKey.stateHash(), 0) >>> 1;
  }

  void addKeys(LongStream addedKeys) {
    long[] sorted = LongStream.concat(Arrays.stream(keys), addedKeys).sorted().toArray();
    keys =
        IntStream.range(0, sorted.length)
            .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
            .limit(MAX_KEY_COUNT)
            .mapToLong(index -> sorted[index])
            .toArray();
  }

  void addSample(StateSample other) {
    if (Arrays.stream(other.keys).anyMatch(key -> Arrays.binarySearch(keys, key) < 0)) {
      addKeys(Arrays.stream(other.keys));
    }
  }

  /** Returns the largest key that can still change the count. */
  long getMaxKey() {
    return keys.length < MAX_KEY_COUNT ? Long.MAX_VALUE : keys[MAX_KEY_COUNT - 1];
  }

  long estimateCount() {
    return Math.round(keys.length * ((double) Long.MAX_VALUE / getMaxKey()));
  }
}
