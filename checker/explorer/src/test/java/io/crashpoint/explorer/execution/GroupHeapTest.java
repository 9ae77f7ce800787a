package io.crashpoint.explorer.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import org.junit.jupiter.api.Test;

class GroupHeapTest {
  private static final long HEAP_BYTES = 2_660L << 20;

  @Test
  void namesTheHeapThatTheChunksOfManyGroupsNeed() {
    HeapEstimate.checkGroupCount(createConfig(2), HEAP_BYTES);

    assertThatThrownBy(() -> HeapEstimate.checkGroupCount(createConfig(32), HEAP_BYTES))
        .hasMessageContaining("-Xmx");
    assertThat(HeapEstimate.estimateRun(createConfig(32)).runBytes()).isGreaterThan(HEAP_BYTES);
  }

  private static CampaignConfig createConfig(int groupCount) {
    return ConfigReader.parse(
        "test.yaml",
        "cluster: {voters: 3, groups: %s}\nsnapshot: {bytes: 2GB, chunk_bytes: 16MiB}"
            .formatted(groupCount));
  }
}
