package io.crashpoint.campaign.finding;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.execution.HeapEstimate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayJvmPoolTest {
  @ParameterizedTest
  @CsvSource({"1, 80, 2", "32, 80, 8", "32, 8, 4", "32, 1, 2"})
  void jvmCountFollowsTheCoresAsFarAsMemoryAllows(int coreCount, long heapGibibytes, int expected) {
    assertThat(
            ReplayJvmPool.chooseJvmCount(
                new HeapEstimate(512 << 20), coreCount, heapGibibytes << 30))
        .isEqualTo(expected);
  }
}
