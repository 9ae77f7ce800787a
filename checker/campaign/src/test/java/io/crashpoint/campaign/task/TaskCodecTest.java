package io.crashpoint.campaign.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.plan.CampaignTotals;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TaskCodecTest {
  @Test
  void keepsTheStoredFieldNamesOfDeferredViolations() throws IOException {
    Map<String, Object> storedFields =
        Map.of(
            "seedsByHash",
            Map.of("1", "first-seed", "2", "second-seed"),
            "reportedHashes",
            List.of(1));
    TaskCodec codec = new TaskCodec();
    byte[] bytes = codec.encodeValue(Map.of("deferredViolations", storedFields));

    CampaignTotals totals = codec.decodeValue(bytes, CampaignTotals.class);

    Map<?, ?> encodedTotals = codec.decodeValue(codec.encodeValue(totals), Map.class);
    assertThat(encodedTotals.get("deferredViolations")).isEqualTo(storedFields);
  }
}
