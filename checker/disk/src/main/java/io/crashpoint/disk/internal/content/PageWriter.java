package io.crashpoint.disk.internal.content;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Copies one file's new bytes into pages, which double in size until they are bulk pages. */
public final class PageWriter {
  private static final int MINIMUM_PAGE_SIZE = 256;
  private static final int BULK_THRESHOLD = 64 * 1024;

  private final PageAllocator allocator;
  private final @Nullable PagePacker packer;
  private long identity;
  private @Nullable Page page;

  /** Creates a writer whose {@code identity} differs from all others in the disk's lineage. */
  public PageWriter(PageAllocator allocator, long identity) {
    this.allocator = allocator;
    this.identity = identity;
    packer = allocator.createPacker();
  }

  /** Returns {@code content} with the next {@code length} bytes of {@code source} at an offset. */
  public Content writeBytes(Content content, long offset, ByteBuffer source, int length) {
    Content result = content;
    int writtenCount = 0;
    while (writtenCount < length) {
      int zeroCount = countZeros(source, Math.min(length - writtenCount, Page.BULK_SIZE));
      if (zeroCount >= Range.BLOCK_SIZE) {
        result = result.addExtent(offset + writtenCount, zeroCount, Page.ZEROS, 0);
        source.position(source.position() + zeroCount);
        writtenCount += zeroCount;
        continue;
      }
      int remainingCount = length - writtenCount;
      int pageOffset = page == null ? 0 : page.getFillPosition() % page.getCapacity();
      if (page == null || pageOffset == 0) {
        page = startPage(page == null ? 0 : page.getCapacity(), source, remainingCount);
      } else {
        fillPage(page, source, remainingCount, packer);
      }
      int count = page.getFillPosition() - pageOffset;
      result = result.addExtent(offset + writtenCount, count, page, pageOffset);
      writtenCount += count;
    }
    return result;
  }

  /** Counts the leading zeros in the next {@code length} bytes; may return 0 for under a block. */
  private static int countZeros(ByteBuffer source, int length) {
    if (length < Range.BLOCK_SIZE || source.getLong(source.position()) != 0) {
      return 0;
    }
    int mismatch =
        source
            .slice(source.position(), length)
            .mismatch(ByteBuffer.wrap(Page.ZEROS.getBytes(), 0, length));
    return mismatch < 0 ? length : mismatch;
  }

  /** Returns a new page with as many of the next {@code length} bytes of {@code source} as fit. */
  private Page startPage(int previousCapacity, ByteBuffer source, int length) {
    int capacity = Math.max(MINIMUM_PAGE_SIZE, Math.max(2 * previousCapacity, length));
    if (capacity < BULK_THRESHOLD) {
      return fillPage(allocator.allocateSmallPage(capacity), source, length, null);
    }
    identity = Hashes.combineHashes(identity, length);
    if (packer == null || length < Page.BULK_SIZE) {
      return fillPage(allocator.allocateBulkPage(identity), source, length, packer);
    }
    // A whole page is packed in place, which saves its copy.
    PackedBytes packed = packer.packBytes(source.slice(source.position(), Page.BULK_SIZE));
    if (packed == null) {
      return fillPage(allocator.allocateBulkPage(identity), source, length, null);
    }
    source.position(source.position() + Page.BULK_SIZE);
    return new Page(packed, identity);
  }

  private Page fillPage(
      Page target, ByteBuffer source, int length, @Nullable PagePacker pagePacker) {
    target.appendBytes(source, Math.min(length, target.getCapacity() - target.getFillPosition()));
    if (target.getFillPosition() == Page.BULK_SIZE) {
      allocator.compactPage(target, pagePacker);
    }
    return target;
  }
}
