package io.crashpoint.simulator.run;

import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.trace.Digests;
import java.util.Arrays;

/**
 * Random numbers that depend on the identity of an event, and not on the events before it. The
 * identity is a key, such as a link and a message kind, and the number of earlier draws with that
 * key. So an additional event changes only the later draws with its own key.
 */
public final class KeyedRandom {
  /** By the low bits of a key. Keys that collide share a count, and never a number. */
  private final int[] drawCounts;

  private long seed;

  /** {@code slotCount} is a power of two, and far above the number of keys in use. */
  public KeyedRandom(long seed, int slotCount) {
    this.seed = seed;
    drawCounts = new int[slotCount];
  }

  /** Returns a key for {@code name} that ignores its digits, which count threads or files. */
  public static long hashName(String name) {
    int hash = 0;
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      hash = character >= '0' && character <= '9' ? hash : 31 * hash + character;
    }
    return Digests.combine(0, hash);
  }

  /** Discards the counts, and continues with {@code otherSeed}. */
  public void resetSeed(long otherSeed) {
    seed = otherSeed;
    Arrays.fill(drawCounts, 0);
  }

  /** Returns the number of the next event with {@code key}. */
  public long drawNumber(long key) {
    countEvent(key);
    return getLatestNumber(key);
  }

  /** Like {@link #drawNumber}, for an event whose number is rarely needed. */
  public void countEvent(long key) {
    drawCounts[(int) key & (drawCounts.length - 1)]++;
  }

  /** Returns the number of the event with {@code key} that was just counted. */
  public long getLatestNumber(long key) {
    return Digests.combine(
        Digests.combine(seed, key), drawCounts[(int) key & (drawCounts.length - 1)]);
  }

  /** Returns a value from 0 through {@code maximum} for the next event with {@code key}. */
  public long drawUpTo(long key, long maximum) {
    return scaleNumber(drawNumber(key), maximum);
  }

  /** Returns all random values of the next event with {@code key}. */
  public RandomStream drawStream(long key) {
    return new RandomStream(drawNumber(key), "", 0);
  }

  /** Unlike a remainder, this keeps the order of two draws when {@code maximum} changes. */
  public static long scaleNumber(long number, long maximum) {
    return Math.multiplyHigh(number >>> 1, 2 * (maximum + 1));
  }
}
