package io.crashpoint.explorer.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.config.ConfigReader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperationHeapTest {
  @ParameterizedTest
  @CsvSource({"1000, 32", "10000000, 1"})
  void operationCountLimitsTheThreadCount(long operationCount, int expectedThreadCount) {
    HeapEstimate estimate =
        HeapEstimate.estimateRun(
            ConfigReader.parse("test.yaml", "traffic: {operations: " + operationCount + "}"));

    assertThat(estimate.limitThreadCount(32, 8L << 30)).isEqualTo(expectedThreadCount);
  }
}
