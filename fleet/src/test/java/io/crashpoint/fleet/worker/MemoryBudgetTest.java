package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class MemoryBudgetTest {
  @Test
  void reservesMemoryForBothJvmsInSmallContainer() {
    assertThat(MemoryBudget.computeHeapPercent(4L << 30)).isEqualTo(60);
    assertThat(MemoryBudget.computeHeapPercent(1L << 30)).isEqualTo(41);
    assertThatThrownBy(() -> MemoryBudget.computeHeapPercent(512L << 20))
        .hasMessageContaining("has 512 MiB");
  }
}
