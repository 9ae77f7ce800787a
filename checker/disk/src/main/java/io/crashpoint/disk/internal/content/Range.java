package io.crashpoint.disk.internal.content;

import java.util.List;

/** The file offsets from {@code start} up to but excluding {@code end}. */
public record Range(long start, long end) {
  /** The unit that a drive writes atomically. */
  public static final int SECTOR_SIZE = 512;

  /** The unit that a file system allocates and writes back. */
  public static final int BLOCK_SIZE = 4096;

  public static long alignDown(long offset, int unit) {
    return offset - offset % unit;
  }

  public static long alignUp(long offset, int unit) {
    return alignDown(offset + unit - 1, unit);
  }

  public Range widenToBlocks() {
    return new Range(alignDown(start, BLOCK_SIZE), alignUp(end, BLOCK_SIZE));
  }

  /** Returns the part of this range that is inside {@code limits}, which may be empty. */
  public Range clipTo(Range limits) {
    long clippedStart = Math.min(Math.max(start, limits.start), limits.end);
    return new Range(clippedStart, Math.max(clippedStart, Math.min(end, limits.end)));
  }

  /** Appends a range to {@code ranges}, merging it with the last one if it continues that one. */
  public static void appendRange(List<Range> ranges, long start, long end) {
    int lastIndex = ranges.size() - 1;
    Range last = lastIndex < 0 ? null : ranges.get(lastIndex);
    if (last != null && last.start <= start && start <= last.end) {
      ranges.set(lastIndex, new Range(last.start, Math.max(last.end, end)));
    } else {
      ranges.add(new Range(start, end));
    }
  }

  @Override
  public String toString() {
    return "[" + start + ", " + end + ")";
  }
}
