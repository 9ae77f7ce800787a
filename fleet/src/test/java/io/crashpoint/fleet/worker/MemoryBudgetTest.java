package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class MemoryBudgetTest {
  @Test
  void refusesMachineWhoseHeapCannotHoldEveryGeneratedRun() {
    MemoryBudget.checkMemory(2L << 30);
    assertThatThrownBy(() -> MemoryBudget.checkMemory(1L << 30))
        .hasMessageContaining("has 1024 MiB");
    assertThatThrownBy(() -> MemoryBudget.checkHeap(161L << 20))
        .hasMessageContaining("has 161 MiB");
  }
}
