package io.crashpoint.disk.device;

import io.crashpoint.disk.GeneratedBytes;
import io.crashpoint.disk.internal.content.PageAllocator;

/**
 * Recycles the pages of one thread's disks, which saves zeroing and garbage collection. It never
 * affects results: using a released page throws {@link IllegalStateException}.
 */
public final class PagePool {
  private final PageAllocator allocator;

  /** Retains at most {@code capacityBytes}; further pages are left to the garbage collector. */
  public PagePool(long capacityBytes) {
    allocator = new PageAllocator(capacityBytes);
  }

  /**
   * Until {@link #releaseAll}, written bytes that equal those of {@code generator} take no memory.
   */
  public void setGeneratedBytes(GeneratedBytes generator) {
    allocator.setGeneratedBytes(generator);
  }

  /** Invalidates every disk, state and image that holds pages of this pool. */
  public void releaseAll() {
    allocator.releasePages();
  }

  PageAllocator getAllocator() {
    return allocator;
  }
}
