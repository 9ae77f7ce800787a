package io.crashpoint.fleet.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.Codec;
import io.crashpoint.scenario.config.Option;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class CampaignSpecificationTest {
  /** The file is in format version 1: 77 runs, and the removed option SIGNATURE. */
  @Test
  void opensAStoredCampaignThatNamesARemovedOption() throws IOException {
    try (InputStream input =
        CampaignSpecificationTest.class.getResourceAsStream("/specification-version-1.smile")) {
      CampaignSpecification specification =
          Codec.decodeValue(input.readAllBytes(), CampaignSpecification.class);
      assertThat(specification.createCampaign().config().getLong(Option.RUNS)).isEqualTo(77);
    }
  }
}
