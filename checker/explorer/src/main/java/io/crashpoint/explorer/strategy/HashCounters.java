package io.crashpoint.explorer.strategy;

/** An int for each well-mixed hash, initially 0. Boxed maps took 1.5% of a campaign's time. */
final class HashCounters {
  private static final int INITIAL_CAPACITY = 256;

  private long[] hashes = new long[INITIAL_CAPACITY];

  /** Open addressing, in which 0 marks a free slot. */
  private int[] counts = new int[INITIAL_CAPACITY];

  private int size;

  int getCount(long hash) {
    return counts[findSlot(hash)];
  }

  /** Adds 1 to the count of {@code hash}, and returns the sum. */
  int incrementCount(long hash) {
    if (2 * size >= hashes.length) {
      growTable();
    }
    int slot = findSlot(hash);
    hashes[slot] = hash;
    size += counts[slot] == 0 ? 1 : 0;
    return ++counts[slot];
  }

  private int findSlot(long hash) {
    int slot = (int) hash & (hashes.length - 1);
    while (counts[slot] != 0 && hashes[slot] != hash) {
      slot = (slot + 1) & (hashes.length - 1);
    }
    return slot;
  }

  private void growTable() {
    long[] oldHashes = hashes;
    int[] oldCounts = counts;
    hashes = new long[2 * oldHashes.length];
    counts = new int[hashes.length];
    for (int index = 0; index < oldHashes.length; index++) {
      if (oldCounts[index] != 0) {
        int slot = findSlot(oldHashes[index]);
        hashes[slot] = oldHashes[index];
        counts[slot] = oldCounts[index];
      }
    }
  }
}
