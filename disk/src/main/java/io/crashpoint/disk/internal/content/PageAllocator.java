package io.crashpoint.disk.internal.content;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Allocates bulk pages, and recycles a bounded number of them by mark and sweep. */
public final class PageAllocator {
  private final long maximumPageCount;
  private final List<Page> usedPages = new ArrayList<>();
  private final Deque<byte[]> freeArrays = new ArrayDeque<>();

  public PageAllocator(long capacityBytes) {
    maximumPageCount = capacityBytes / Page.BULK_SIZE;
  }

  Page allocateBulkPage(long identity) {
    byte[] recycled = freeArrays.pollLast();
    Page page = new Page(recycled == null ? new byte[Page.BULK_SIZE] : recycled, identity);
    if (usedPages.size() < maximumPageCount) {
      usedPages.add(page);
    }
    return page;
  }

  /** Recycles the pages that were not marked since the previous call. */
  public void releaseUnmarkedPages() {
    int keptCount = 0;
    for (int index = 0; index < usedPages.size(); index++) {
      Page page = usedPages.get(index);
      if (page.isMarked()) {
        page.setMarked(false);
        usedPages.set(keptCount++, page);
      } else {
        freeArrays.addLast(page.releaseBytes());
      }
    }
    usedPages.subList(keptCount, usedPages.size()).clear();
  }
}
