package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.internal.content.Range;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Which of one file's unsynced writes reach the disk.
 *
 * @param keepsWrite selects writes by index, oldest first
 * @param keptRanges the offsets at which the selected writes are stored
 * @param garbageOffset the offset from which a block of written bytes is garbage, or -1
 * @param sizedWriteCount the number of writes, oldest first, that extend the file even if lost
 * @param allocatingWriteCount the number of writes, oldest first, that may be stored in a hole or
 *     beyond the end. The others are stored only in allocated bytes
 */
record FileLoss(
    IntPredicate keepsWrite,
    List<Range> keptRanges,
    long garbageOffset,
    int sizedWriteCount,
    int allocatingWriteCount) {
  private static final List<Range> WHOLE_FILE = List.of(new Range(0, Long.MAX_VALUE));

  static final FileLoss KEEP_ALL = selectWrites(index -> true, true);
  static final FileLoss DROP_ALL = selectWrites(index -> false, false);
  static final FileLoss KEEP_SIZE = selectWrites(index -> false, true);

  /** With {@code keepsSize}, lost writes still extend the file. */
  FileLoss(IntPredicate keepsWrite, List<Range> keptRanges, boolean keepsSize, long garbageOffset) {
    this(
        keepsWrite,
        keptRanges,
        garbageOffset,
        keepsSize ? Integer.MAX_VALUE : 0,
        Integer.MAX_VALUE);
  }

  static FileLoss selectPrefixes(
      int storedWriteCount, long storedEnd, int sizedWriteCount, int allocatingWriteCount) {
    return new FileLoss(
        index -> index < storedWriteCount,
        List.of(new Range(0, storedEnd)),
        -1,
        sizedWriteCount,
        allocatingWriteCount);
  }

  static FileLoss selectWrites(IntPredicate keepsWrite, boolean keepsSize) {
    return new FileLoss(keepsWrite, WHOLE_FILE, keepsSize, -1);
  }

  static FileLoss selectRange(long start, long end, boolean keepsSize, long garbageOffset) {
    return new FileLoss(index -> true, List.of(new Range(start, end)), keepsSize, garbageOffset);
  }
}
