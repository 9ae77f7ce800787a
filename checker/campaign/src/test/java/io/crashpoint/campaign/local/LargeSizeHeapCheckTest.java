package io.crashpoint.campaign.local;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.scenario.config.ConfigReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeSizeHeapCheckTest {
  @Test
  void refusesTheDefaultCampaignInGradlesDefaultHeap() {
    assertThatThrownBy(() -> LargeSizeHeapCheck.checkHeap(ConfigReader.createDefault(), 512L << 20))
        .hasMessageContaining("need a heap of 768 MiB, but this JVM has 512 MiB")
        .hasMessageContaining("maxHeapSize");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "runs: 10000 | 768",
        "runs: 100 | 512",
        "steps: [settle] | 512",
        "full_size: true | 512",
        "traffic: {large_size_percent: 0} | 512"
      })
  void acceptsAHeapThatSuffices(String text, long heapMebibytes) {
    assertThatCode(
            () ->
                LargeSizeHeapCheck.checkHeap(
                    ConfigReader.parse("test.yaml", text), heapMebibytes << 20))
        .doesNotThrowAnyException();
  }
}
