package io.crashpoint.disk.internal.content;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Allocates bulk pages, and recycles a bounded number of them. Beyond that number, full pages with
 * equal bytes share one array, so that copies of a large snapshot take no memory.
 */
public final class PageAllocator {
  private static final int SAMPLE_SIZE = 64;

  private final long maximumPageCount;
  private final List<Page> usedPages = new ArrayList<>();
  private final Deque<byte[]> freeArrays = new ArrayDeque<>();

  private final Map<Long, WeakReference<byte[]>> arraysBySample = new HashMap<>();

  public PageAllocator(long capacityBytes) {
    maximumPageCount = capacityBytes / Page.BULK_SIZE;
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

  /** Lets a full bulk page share the array of an equal one. Recycled pages share nothing. */
  void deduplicatePage(Page page) {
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
    arraysBySample.clear();
    usedPages.forEach(page -> freeArrays.addLast(page.releaseBytes()));
    usedPages.clear();
  }
}
