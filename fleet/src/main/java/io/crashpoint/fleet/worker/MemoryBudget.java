package io.crashpoint.fleet.worker;

/** Divides the memory of a machine or container between a worker's two JVMs. */
public final class MemoryBudget {
  private static final long MIB = 1 << 20;
  private static final int MAX_HEAP_PERCENT = 60;

  /** The worker's own JVM, and the executor's classes, compiled code and stacks. */
  private static final long RESERVED_BYTES = 600 * MIB;

  private static final long MIN_MEMORY_BYTES = 768 * MIB;

  private MemoryBudget() {}

  /**
   * Returns the executor's heap as a percentage of {@code memoryBytes}.
   *
   * @throws IllegalArgumentException if {@code memoryBytes} is too small for a worker
   */
  public static long computeHeapPercent(long memoryBytes) {
    if (memoryBytes < MIN_MEMORY_BYTES) {
      throw new IllegalArgumentException(
          "this machine or container has "
              + memoryBytes / MIB
              + " MiB of memory, but a worker needs at least "
              + MIN_MEMORY_BYTES / MIB
              + " MiB");
    }
    return Math.min(MAX_HEAP_PERCENT, 100 * (memoryBytes - RESERVED_BYTES) / memoryBytes);
  }
}
