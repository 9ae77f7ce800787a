package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class MemoryBudgetTest {
  @Test
  void refusesMachineWhoseHeapCannotHoldEveryGeneratedRun() {
    long minBytes = 1_700L << 20;
    MemoryBudget.checkMemory(minBytes);
    assertThatThrownBy(() -> MemoryBudget.checkMemory(minBytes - 1))
        .hasMessageContainingAll("has 1699 MiB", "at least 1700 MiB");
    assertThat(computeHeapBytes(minBytes))
        .isEqualTo(1_020L << 20)
        .isGreaterThanOrEqualTo(MemoryBudget.FULL_HEAP_BYTES);
  }

  @Test
  void refusesHeapBelowMinimum() {
    MemoryBudget.checkHeap(512L << 20);
    assertThatThrownBy(() -> MemoryBudget.checkHeap((512L << 20) - 1))
        .hasMessageContainingAll("has 511 MiB", "at least 512 MiB");
  }

  private static long computeHeapBytes(long memoryBytes) {
    return Math.round(memoryBytes * MemoryBudget.computeHeapPercent(memoryBytes) / 100);
  }

  @Test
  void fullHeapLeavesRoomForBuffersAndAReplayJvm() {
    for (long memoryBytes = 3_000L << 20; memoryBytes < 64L << 30; memoryBytes += 983L << 20) {
      long heapBytes = computeHeapBytes(memoryBytes);

      assertThat(MemoryBudget.computeExecutorLimit(heapBytes, memoryBytes) - heapBytes)
          .isGreaterThanOrEqualTo(1_400L << 20);
    }
    assertThat(computeHeapBytes(3_983L << 20) >> 20).isEqualTo(1_985);
  }

  @Test
  void onlyOneThreadWithTheDefaultHeapGetsTheSerialCollector() {
    long memoryBytes = 4L << 30;

    assertThat(MemoryBudget.listHeapOptions(memoryBytes, 1, "")).contains("-XX:+UseSerialGC");
    assertThat(MemoryBudget.listHeapOptions(memoryBytes, 2, "")).contains("-XX:+UseParallelGC");
    assertThat(MemoryBudget.listHeapOptions(memoryBytes, 1, "-Xmx512m"))
        .contains("-XX:+UseParallelGC");
    assertThat(MemoryBudget.listHeapOptions(memoryBytes, 1, "-XX:+UseG1GC")).hasSize(1);
  }

  @Test
  void leavesRoomForWorkerBesideExecutor() {
    assertThat(MemoryBudget.computeExecutorLimit(2_458L << 20, 4_096L << 20))
        .isEqualTo((4_096L << 20) - (4_096L << 20) * 15 / 100);
    assertThat(MemoryBudget.computeExecutorLimit(2_458L << 20, 8_192L << 20))
        .isEqualTo(3_858L << 20);
    assertThat(MemoryBudget.computeExecutorLimit(1_020L << 20, 1_700L << 20))
        .isEqualTo(1_445L << 20);
    assertThat(MemoryBudget.computeExecutorLimit(512L << 20, 64L << 30)).isEqualTo(1_912L << 20);
  }
}
