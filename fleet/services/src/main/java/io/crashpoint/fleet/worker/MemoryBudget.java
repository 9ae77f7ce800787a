package io.crashpoint.fleet.worker;

import java.util.ArrayList;
import java.util.List;

/** The memory that a worker needs. */
public final class MemoryBudget {
  private static final long MIB = 1 << 20;

  /** The largest share of the memory that is the executor's heap. */
  private static final int MAX_HEAP_PERCENT = 60;

  /** Holds the largest generated run. Exhausting a smaller heap is the worker's fault. */
  static final long FULL_HEAP_BYTES = 1_000 * MIB;

  /** For the worker's own JVM and the kernel. With 10% of 4 GiB, the machine thrashed first. */
  private static final int RESERVED_PERCENT = 15;

  private static final long MIN_MEMORY_BYTES = 1_700 * MIB;
  private static final long MIN_HEAP_BYTES = 512 * MIB;
  private static final long WORKER_JVM_BYTES = 250 * MIB;

  /**
   * What an executor with a full heap needs beside it: 400 MiB for the JVM, twice 330 MiB for dead
   * and for freed direct buffers, and 300 MiB for an idle replay JVM. It also holds an executor
   * that has released its heap, beside a replay JVM with a full one (journal/executor-memory.md).
   */
  private static final long NON_HEAP_BYTES = 1_400 * MIB;

  /** The young generation of an executor with one thread. Most runs end before it is full. */
  private static final long YOUNG_BYTES = 400 * MIB;

  private MemoryBudget() {}

  /** Throws {@link IllegalArgumentException} unless the default heap holds every generated run. */
  public static void checkMemory(long memoryBytes) {
    checkSize("the memory of this machine or container", memoryBytes, MIN_MEMORY_BYTES);
  }

  /**
   * Returns the share of {@code memoryBytes} for the executor's heap. Garbage fills any heap in the
   * end, so all of it must fit beside the rest.
   */
  static double computeHeapPercent(long memoryBytes) {
    long heapBytes =
        Math.max(
            MIN_MEMORY_BYTES * MAX_HEAP_PERCENT / 100,
            subtractReserve(memoryBytes) - NON_HEAP_BYTES);
    return Math.min(MAX_HEAP_PERCENT, 100.0 * heapBytes / memoryBytes);
  }

  /** Returns the executor JVM's options for its heap, which {@code userOptions} may override. */
  public static List<String> listHeapOptions(
      long memoryBytes, int threadCount, String userOptions) {
    List<String> options = new ArrayList<>();
    options.add("-XX:MaxRAMPercentage=" + computeHeapPercent(memoryBytes));
    if (userOptions.matches("(?s).*\\+Use\\w+GC.*")) {
      return options;
    }
    if (threadCount == 1 && !userOptions.matches("(?s).*(-Xm[nsx]|Percentage|(Heap|New)Size).*")) {
      // Unlike the parallel collector, it returns the free heap after a full collection.
      options.addAll(List.of("-XX:+UseSerialGC", "-Xmn" + YOUNG_BYTES, "-XX:-ShrinkHeapInSteps"));
    } else {
      // At its default time ratio, the collector grows the young generation to its limit.
      options.addAll(List.of("-XX:+UseParallelGC", "-XX:GCTimeRatio=19"));
      // With its default overhead limits, it can collect a full heap for minutes.
      options.addAll(List.of("-XX:GCTimeLimit=80", "-XX:GCHeapFreeLimit=20"));
    }
    return options;
  }

  /**
   * Returns the memory beyond which an executor JVM, with its children, is killed before the kernel
   * kills the whole worker. It follows the heap, since workers may share {@code memoryBytes}.
   */
  static long computeExecutorLimit(long heapBytes, long memoryBytes) {
    return Math.min(
        heapBytes + Math.max(heapBytes / 2, NON_HEAP_BYTES), subtractReserve(memoryBytes));
  }

  private static long subtractReserve(long memoryBytes) {
    return memoryBytes - Math.max(WORKER_JVM_BYTES, memoryBytes * RESERVED_PERCENT / 100);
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
