package io.crashpoint.disk.internal.crash;

import io.crashpoint.disk.internal.content.Range;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Which of one file's unsynced writes reach the disk.
 *
 * @param keepsWrite selects writes by index, oldest first
 * @param keptRanges the offsets at which the selected writes are stored
 * @param keepsSize whether lost writes still extend the file
 * @param garbageOffset the offset from which a block of written bytes is garbage, or -1
 */
record FileLoss(
    IntPredicate keepsWrite, List<Range> keptRanges, boolean keepsSize, long garbageOffset) {
  private static final List<Range> WHOLE_FILE = List.of(new Range(0, Long.MAX_VALUE));

  static final FileLoss KEEP_ALL = selectWrites(index -> true, true);
  static final FileLoss DROP_ALL = selectWrites(index -> false, false);
  static final FileLoss KEEP_SIZE = selectWrites(index -> false, true);

  static FileLoss selectWrites(IntPredicate keepsWrite, boolean keepsSize) {
    return new FileLoss(keepsWrite, WHOLE_FILE, keepsSize, -1);
  }

  static FileLoss selectRange(long start, long end, boolean keepsSize, long garbageOffset) {
    return new FileLoss(index -> true, List.of(new Range(start, end)), keepsSize, garbageOffset);
  }
}
