package io.crashpoint.rocksdb.engine;

import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An iterator over one column family. */
public final class Cursor {
  /**
   * The keys that a cursor visits.
   *
   * @param lowerBound inclusive, or null
   * @param upperBound exclusive, or null
   * @param prefixLength with {@code prefix_same_as_start}, the length of the prefix; otherwise 0
   * @param hashedLength the length of the prefix outside of which a hashed memtable has no order,
   *     or 0
   */
  public record Range(
      byte @Nullable [] lowerBound,
      byte @Nullable [] upperBound,
      int prefixLength,
      int hashedLength) {}

  private final Database database;
  private final Supplier<@Nullable Treap> content;
  private final Range range;
  private @Nullable Treap entry;
  private byte[] seekKey = {};

  public Cursor(Database database, Supplier<@Nullable Treap> content, Range range) {
    this.database = database;
    this.content = content;
    this.range = range;
  }

  public boolean isValid() {
    database.requireOpen();
    return entry != null;
  }

  /**
   * Moves to {@code key} or beyond it in {@code direction}, which is 1 or -1; null is the start.
   */
  public void seekEntry(byte @Nullable [] key, int direction) {
    database.requireOpen();
    byte[] bound = direction > 0 ? range.lowerBound : range.upperBound;
    boolean outside =
        bound != null && (key == null || direction * Arrays.compareUnsigned(key, bound) <= 0);
    if (range.hashedLength > 0 && key == null && bound == null) {
      throw createUnorderedScanException();
    }
    entry =
        Treap.findNearest(
            content.get(), outside ? bound : key, direction, !outside || direction > 0);
    if (entry != null) {
      seekKey = key == null ? entry.key() : key;
    }
    checkRange();
  }

  public void advanceEntry(int direction) {
    if (!hasSeekPrefix(getEntry().key(), range.hashedLength)) {
      throw createUnorderedScanException();
    }
    entry = Treap.findNearest(content.get(), getEntry().key(), direction, false);
    checkRange();
  }

  public Treap getEntry() {
    database.requireOpen();
    if (entry == null) {
      // The real engine's result is undefined, but it need not crash.
      throw new UnsupportedFeatureException("the use of an iterator that is not valid");
    }
    return entry;
  }

  private void checkRange() {
    if (entry != null && !isInRange(entry.key())) {
      entry = null;
    }
  }

  private boolean isInRange(byte[] key) {
    return (range.lowerBound == null || Arrays.compareUnsigned(key, range.lowerBound) >= 0)
        && (range.upperBound == null || Arrays.compareUnsigned(key, range.upperBound) < 0)
        && hasSeekPrefix(key, range.prefixLength);
  }

  private boolean hasSeekPrefix(byte[] key, int length) {
    return Arrays.equals(
        key, 0, Math.min(key.length, length), seekKey, 0, Math.min(seekKey.length, length));
  }

  private static UnsupportedFeatureException createUnorderedScanException() {
    return new UnsupportedFeatureException(
        "a scan of several prefixes without total_order_seek, which misses the keys of a hashed memtable");
  }
}
