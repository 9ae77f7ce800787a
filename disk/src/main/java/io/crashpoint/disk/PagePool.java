package io.crashpoint.disk;

import io.crashpoint.disk.internal.content.PageAllocator;
import java.util.Collection;
import java.util.List;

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

  /** Invalidates every disk, state and image that holds pages of this pool. */
  public void releaseAll() {
    releaseAllExcept(List.of(), List.of());
  }

  /**
   * Recycles the pages that neither {@code disks} nor {@code images} need, such as those of deleted
   * files. All other disks and images, and all states captured so far, become invalid.
   */
  public void releaseAllExcept(Collection<SimulatedDisk> disks, Collection<DiskImage> images) {
    disks.forEach(SimulatedDisk::markPages);
    images.forEach(image -> image.getVolumeState().markPages());
    allocator.releaseUnmarkedPages();
  }

  PageAllocator getAllocator() {
    return allocator;
  }
}
