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
    assertThat(minBytes * MemoryBudget.HEAP_PERCENT / 100)
        .isEqualTo(1_020L << 20)
        .isGreaterThanOrEqualTo(MemoryBudget.FULL_HEAP_BYTES);
  }

  @Test
  void refusesHeapBelowMinimum() {
    MemoryBudget.checkHeap(512L << 20);
    assertThatThrownBy(() -> MemoryBudget.checkHeap((512L << 20) - 1))
        .hasMessageContainingAll("has 511 MiB", "at least 512 MiB");
  }

  /** An expected failure: see journal/bugs/executors-exceed-four-gib.md. */
  @Test
  void fullHeapLeavesUnderOneGibBecauseOfOpenBug() {
    long memoryBytes = 3_983L << 20;
    long heapBytes = memoryBytes * MemoryBudget.HEAP_PERCENT / 100;
    assertThat(MemoryBudget.computeExecutorLimit(heapBytes, memoryBytes) - heapBytes)
        .isLessThan(1L << 30);
  }

  @Test
  void leavesRoomForWorkerBesideExecutor() {
    assertThat(MemoryBudget.computeExecutorLimit(2_458L << 20, 4_096L << 20))
        .isEqualTo((4_096L << 20) - (4_096L << 20) * 15 / 100);
    assertThat(MemoryBudget.computeExecutorLimit(2_458L << 20, 8_192L << 20))
        .isEqualTo(3_687L << 20);
    assertThat(MemoryBudget.computeExecutorLimit(1_020L << 20, 1_700L << 20))
        .isEqualTo(1_445L << 20);
    assertThat(MemoryBudget.computeExecutorLimit(512L << 20, 64L << 30)).isEqualTo(1_536L << 20);
  }
}
