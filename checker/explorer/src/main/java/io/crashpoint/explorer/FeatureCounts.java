package io.crashpoint.explorer;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** How often each {@link Feature#toKey} was reported, up to {@link #MAX_COUNT}. */
public final class FeatureCounts {
  public static final int MAX_COUNT = Byte.MAX_VALUE;

  /** Open addressing; a slot with a count of 0 is empty. */
  private long[] keys = new long[256];

  private byte[] counts = new byte[256];
  private int keyCount;
  private final int[] keyCountsByKind = new int[Feature.Kind.values().length];

  public int getCount(long key) {
    return counts[findSlot(key)];
  }

  /** Returns the number of different keys of {@code kind}. */
  public int countKeys(Feature.Kind kind) {
    return keyCountsByKind[kind.ordinal()];
  }

  /** Adds the positive {@code count} to that of {@code key}. */
  public void addCount(long key, int count) {
    if (2 * keyCount >= keys.length) {
      growTable();
    }
    int slot = findSlot(key);
    if (counts[slot] == 0) {
      keys[slot] = key;
      keyCount++;
      keyCountsByKind[Feature.getKind(key).ordinal()]++;
    }
    counts[slot] = (byte) Math.min(MAX_COUNT, counts[slot] + count);
  }

  /** Returns a new table with the sums of these counts and {@code other}. */
  public FeatureCounts computeSum(FeatureCounts other) {
    FeatureCounts sum = new FeatureCounts();
    for (FeatureCounts table : List.of(this, other)) {
      for (long key : table.listKeys()) {
        sum.addCount(key, table.getCount(key));
      }
    }
    return sum;
  }

  /** Returns the keys in ascending order. */
  public long[] listKeys() {
    return IntStream.range(0, keys.length)
        .filter(slot -> counts[slot] != 0)
        .mapToLong(slot -> keys[slot])
        .sorted()
        .toArray();
  }

  @JsonValue
  byte[] encodeEntries() {
    ByteBuffer buffer = ByteBuffer.allocate(keyCount * (Long.BYTES + 1));
    for (long key : listKeys()) {
      buffer.putLong(key).put((byte) getCount(key));
    }
    return buffer.array();
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static FeatureCounts decodeEntries(byte[] bytes) {
    FeatureCounts table = new FeatureCounts();
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
      table.addCount(buffer.getLong(), buffer.get());
    }
    return table;
  }

  private int findSlot(long key) {
    int slot = (int) key & (keys.length - 1);
    while (counts[slot] != 0 && keys[slot] != key) {
      slot = (slot + 1) & (keys.length - 1);
    }
    return slot;
  }

  private void growTable() {
    long[] oldKeys = keys;
    byte[] oldCounts = counts;
    keys = new long[2 * oldKeys.length];
    counts = new byte[keys.length];
    for (int oldSlot = 0; oldSlot < oldKeys.length; oldSlot++) {
      if (oldCounts[oldSlot] != 0) {
        int slot = findSlot(oldKeys[oldSlot]);
        keys[slot] = oldKeys[oldSlot];
        counts[slot] = oldCounts[oldSlot];
      }
    }
  }
}
