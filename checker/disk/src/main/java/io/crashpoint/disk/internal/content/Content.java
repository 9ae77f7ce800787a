package io.crashpoint.disk.internal.content;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of a file. Ranges without an extent are holes and read as zeros.
 *
 * <p>The newest extent stays outside the tree and hides what the tree holds in its range. A write
 * that continues it therefore takes constant time, whether it appends or overwrites.
 */
public final class Content {
  public static final Content EMPTY = new Content(null, null, 0);

  private static final byte[] ZEROS = new byte[Range.BLOCK_SIZE];

  private final @Nullable Extent tree;
  private final @Nullable Extent newest;
  private final long size;
  private long hash;
  private long bytesHash;

  private Content(@Nullable Extent tree, @Nullable Extent newest, long size) {
    this.tree = tree;
    this.newest = newest;
    this.size = size;
  }

  public long getSize() {
    return size;
  }

  Content addExtent(long start, int length, Page page, int pageOffset) {
    long end = start + length;
    long newSize = Math.max(size, end);
    if (newest != null
        && newest.page == page
        && newest.end == start
        && newest.getPagePosition(start) == pageOffset) {
      return new Content(tree, new Extent(newest.start, end, page, newest.pageOffset), newSize);
    }
    return new Content(mergeTree(), new Extent(start, end, page, pageOffset), newSize);
  }

  /** Returns this content with {@code bytes} at {@code offset}. */
  public Content writeBytes(long offset, byte[] bytes) {
    return new PageWriter(new PageAllocator(0), offset)
        .writeBytes(this, offset, ByteBuffer.wrap(bytes), bytes.length);
  }

  /** Returns this content truncated, or extended by a hole. */
  public Content setSize(long newSize) {
    return newSize == size
        ? this
        : new Content(Extent.keepBefore(mergeTree(), newSize), null, newSize);
  }

  /** Returns this content, extended to at least {@code end}, with a range of {@code source}. */
  public Content copyRange(Content source, long start, long end) {
    Extent range = Extent.keepFrom(Extent.keepBefore(source.mergeTree(), end), start);
    return new Content(
        Extent.replaceRange(mergeTree(), start, end, range), null, Math.max(size, end));
  }

  private @Nullable Extent mergeTree() {
    return newest == null ? tree : Extent.replaceRange(tree, newest.start, newest.end, newest);
  }

  /** Copies {@code length} bytes at {@code offset} to {@code target}. */
  public void readBytes(long offset, int length, ByteBuffer target) {
    long positionOfOffsetZero = target.position() - offset;
    visitRange(
        offset,
        offset + length,
        (extent, start, end) -> {
          fillZeros(target, (int) (positionOfOffsetZero + start));
          extent.page.copyBytes(extent.getPagePosition(start), (int) (end - start), target);
        });
    fillZeros(target, (int) (positionOfOffsetZero + offset + length));
  }

  private static void fillZeros(ByteBuffer target, int endPosition) {
    while (target.position() < endPosition) {
      target.put(ZEROS, 0, Math.min(ZEROS.length, endPosition - target.position()));
    }
  }

  private void visitRange(long start, long end, Extent.Visitor visitor) {
    if (newest == null) {
      Extent.visitRange(tree, start, end, visitor);
    } else {
      Extent.visitRange(tree, start, Math.min(end, newest.start), visitor);
      Extent.visitRange(newest, start, end, visitor);
      Extent.visitRange(tree, Math.max(start, newest.end), end, visitor);
    }
  }

  /** Returns whether the range touches a file-system block that holds no written byte. */
  public boolean hasUnallocatedBlock(long start, long end) {
    int step = Range.BLOCK_SIZE;
    for (long block = Range.alignDown(start, step); block < end; block += step) {
      if (!Extent.overlapsRange(newest, block, block + step)
          && !Extent.overlapsRange(tree, block, block + step)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the parts of the range that lie in file-system blocks with a written byte. */
  public List<Range> listAllocatedRanges(long start, long end) {
    List<Range> ranges = new ArrayList<>();
    if (start < end) {
      Range limits = new Range(start, end);
      Range blocks = limits.widenToBlocks();
      visitRange(
          blocks.start(),
          blocks.end(),
          (extent, extentStart, extentEnd) -> {
            Range part = new Range(extentStart, extentEnd).widenToBlocks().clipTo(limits);
            Range.appendRange(ranges, part.start(), part.end());
          });
    }
    return ranges;
  }

  /** Returns a hash of the size and all bytes. */
  public long getHash() {
    if (hash == 0) {
      hash = Hashes.combineHashes(size, hashRange(0, size));
    }
    return hash;
  }

  /** Unlike {@link #getHash}, it reads the bulk pages. The content must fit into an array. */
  public long hashBytes() {
    if (bytesHash == 0) {
      byte[] bytes = new byte[Math.toIntExact(size)];
      readBytes(0, bytes.length, ByteBuffer.wrap(bytes));
      bytesHash = Hashes.hashBytes(bytes, 0, bytes.length);
    }
    return bytesHash;
  }

  /** Returns a hash of the bytes in the range, in logarithmic time. */
  public long hashRange(long start, long end) {
    if (newest == null) {
      return hashRange(tree, start, end);
    }
    return hashRange(tree, start, Math.min(end, newest.start))
        + hashRange(newest, start, end)
        + hashRange(tree, Math.max(start, newest.end), end);
  }

  private static long hashRange(@Nullable Extent tree, long start, long end) {
    return start < end ? Extent.hashBefore(tree, end) - Extent.hashBefore(tree, start) : 0;
  }

  /** Returns the ranges below both sizes in which {@code other} holds bytes of other writes. */
  public List<Range> listDifferences(Content other) {
    long limit = Math.min(size, other.size);
    TreeSet<Long> boundaries = new TreeSet<>();
    Extent.Visitor collector = (extent, start, end) -> Collections.addAll(boundaries, start, end);
    visitRange(0, limit, collector);
    other.visitRange(0, limit, collector);
    List<Range> differences = new ArrayList<>();
    long start = 0;
    for (long end : boundaries) {
      if (hashRange(start, end) != other.hashRange(start, end)) {
        Range.appendRange(differences, start, end);
      }
      start = end;
    }
    return differences;
  }
}
