package io.crashpoint.fleet.worker;

/** The memory that a worker needs. */
public final class MemoryBudget {
  private static final long MIB = 1 << 20;

  /** The rest is for the worker's own JVM, and the executor's classes, compiled code and stacks. */
  public static final int HEAP_PERCENT = 60;

  /** Above this share of its limit, an executor is asked to release the memory that it can. */
  static final int RELEASE_PERCENT = 75;

  /** Holds the largest generated run. Exhausting a smaller heap is the worker's fault. */
  static final long FULL_HEAP_BYTES = 1_000 * MIB;

  /** For the worker's own JVM and the kernel. With 10% of 4 GiB, the machine thrashed first. */
  private static final int RESERVED_PERCENT = 15;

  private static final long MIN_MEMORY_BYTES = 1_700 * MIB;
  private static final long MIN_HEAP_BYTES = 512 * MIB;
  private static final long WORKER_JVM_BYTES = 250 * MIB;
  private static final long MIN_NON_HEAP_BYTES = 1_024 * MIB;

  private MemoryBudget() {}

  /** Throws {@link IllegalArgumentException} unless the default heap holds every generated run. */
  public static void checkMemory(long memoryBytes) {
    checkSize("the memory of this machine or container", memoryBytes, MIN_MEMORY_BYTES);
  }

  /**
   * Returns the memory beyond which an executor JVM, with its children, is killed before the kernel
   * kills the whole worker. It follows the heap, since workers may share {@code memoryBytes}.
   */
  static long computeExecutorLimit(long heapBytes, long memoryBytes) {
    return Math.min(
        heapBytes + Math.max(heapBytes / 2, MIN_NON_HEAP_BYTES),
        memoryBytes - Math.max(WORKER_JVM_BYTES, memoryBytes * RESERVED_PERCENT / 100));
  }

  /** Throws {@link IllegalArgumentException} if the user's -Xmx is too small. */
  static void checkHeap(long heapBytes) {
    checkSize("the heap (-Xmx) of the executor JVM", heapBytes, MIN_HEAP_BYTES);
  }

  private static void checkSize(String description, long actualBytes, long minBytes) {
    if (actualBytes < minBytes) {
      throw new IllegalArgumentException(
          "%s has %s MiB, but a worker needs at least %s MiB"
              .formatted(description, actualBytes / MIB, minBytes / MIB));
    }
  }
}
