package io.crashpoint.disk.internal.content;

import io.crashpoint.disk.GeneratedBytes;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Allocates pages, and recycles a bounded number of them. Beyond that number, full pages with equal
 * bytes share one array, so that copies of a large snapshot take no memory.
 */
public final class PageAllocator {
  private static final int SAMPLE_SIZE = 64;

  /** Holds the small pages of most runs. */
  private static final int ARENA_SIZE = 2 << 20;

  private final long maximumPageCount;
  private final List<Page> usedPages = new ArrayList<>();
  private final Deque<byte[]> freeArrays = new ArrayDeque<>();

  private final Map<Long, WeakReference<byte[]>> arraysBySample = new HashMap<>();
  private final List<Page> arenaPages = new ArrayList<>();
  private final byte[] arena;
  private int arenaOffset;
  private @Nullable GeneratedBytes generatedBytes;

  public PageAllocator(long capacityBytes) {
    arena = new byte[capacityBytes >= 2 * ARENA_SIZE ? ARENA_SIZE : 0];
    maximumPageCount = (capacityBytes - arena.length) / Page.BULK_SIZE;
  }

  /** A page in the arena needs no zeroing, and its unused capacity never enters the cache. */
  Page allocateSmallPage(int capacity) {
    if (capacity > arena.length - arenaOffset) {
      return new Page(new byte[capacity], 0, capacity);
    }
    Page page = new Page(arena, arenaOffset, capacity);
    arenaOffset += capacity;
    arenaPages.add(page);
    return page;
  }

  Page allocateBulkPage(long identity) {
    byte[] recycled = freeArrays.pollLast();
    Page page = new Page(recycled == null ? new byte[Page.BULK_SIZE] : recycled, identity);
    if (usedPages.size() < maximumPageCount) {
      page.setPooled();
      usedPages.add(page);
    }
    return page;
  }

  /** Packs the pages of files that are created from now until {@link #releasePages}. */
  public void setGeneratedBytes(GeneratedBytes generator) {
    generatedBytes = generator;
  }

  @Nullable PagePacker createPacker() {
    return generatedBytes == null ? null : new PagePacker(generatedBytes);
  }

  /** Frees the array of a full bulk page, if {@code packer} or an equal page can stand for it. */
  void compactPage(Page page, @Nullable PagePacker packer) {
    PackedBytes packed = packer == null ? null : packer.packBytes(ByteBuffer.wrap(page.getBytes()));
    if (packed == null) {
      deduplicatePage(page);
    } else {
      if (page.isPooled()) {
        usedPages.remove(usedPages.lastIndexOf(page));
      }
      freeArrays.addLast(page.replaceBytes(packed));
    }
  }

  /** Lets a full bulk page share the array of an equal one. Recycled pages share nothing. */
  private void deduplicatePage(Page page) {
    if (page.isPooled()) {
      return;
    }
    byte[] bytes = page.getBytes();
    long sample = Hashes.hashBytes(bytes, 0, SAMPLE_SIZE);
    WeakReference<byte[]> reference = arraysBySample.get(sample);
    byte[] candidate = reference == null ? null : reference.get();
    if (candidate != null && Arrays.equals(candidate, bytes)) {
      page.shareBytes(candidate);
      freeArrays.addLast(bytes);
    } else {
      arraysBySample.put(sample, new WeakReference<>(bytes));
    }
  }

  /** Invalidates the pooled pages and recycles their arrays. */
  public void releasePages() {
    generatedBytes = null;
    arraysBySample.clear();
    usedPages.forEach(page -> freeArrays.addLast(page.releaseBytes()));
    usedPages.clear();
    arenaPages.forEach(Page::releaseBytes);
    arenaPages.clear();
    arenaOffset = 0;
  }
}
