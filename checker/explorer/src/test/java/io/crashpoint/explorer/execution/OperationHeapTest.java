package io.crashpoint.explorer.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.crashpoint.scenario.config.CampaignConfig;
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

  @ParameterizedTest
  @CsvSource({"2500, 32", "1MB, 7"})
  void largeValuesLimitTheThreadCount(String valueBytes, int expectedThreadCount) {
    HeapEstimate estimate =
        HeapEstimate.estimateRun(
            ConfigReader.parse("test.yaml", "traffic: {value_bytes: " + valueBytes + "}"));

    assertThat(estimate.limitThreadCount(32, 8L << 30)).isEqualTo(expectedThreadCount);
  }

  @ParameterizedTest
  @CsvSource({
    "'{traffic: {operations: 10000000}}', 14306",
    "'{traffic: {operations: 1000000}}', 1000"
  })
  void acceptsASufficientHeap(String configText, long heapMebibytes) {
    CampaignConfig config = ConfigReader.parse("test.yaml", configText);

    assertThatCode(() -> HeapEstimate.checkOperationCount(config, heapMebibytes << 20))
        .doesNotThrowAnyException();
  }
}
