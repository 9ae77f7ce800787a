package io.crashpoint.fleet.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Strategy;
import io.crashpoint.scenario.step.Nodes;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OptionCodecTest {
  private static final CampaignConfig DEFAULT = ConfigReader.createDefault();

  @Test
  void storedNamesAndNumbersAreThoseOfTheRelease() {
    CampaignConfig config =
        DEFAULT
            .withOption(Option.SEED, Long.MIN_VALUE)
            .withOption(Option.STRATEGY, Strategy.EXHAUSTIVE)
            .withOption(Option.SWEEP_NODES, Nodes.createSingleton(1))
            .withOption(Option.EXACT_SKIPS, false);
    Map<String, Long> stored =
        Map.of("SEED", Long.MIN_VALUE, "STRATEGY", 2L, "SWEEP_NODES", 2L, "EXACT_SKIPS", 0L);
    assertThat(OptionCodec.encodeOptions(config)).isEqualTo(stored);
    assertThat(OptionCodec.applyOptions(DEFAULT, stored).options()).isEqualTo(config.options());
  }

  @Test
  void everyOptionSurvivesARoundTrip() {
    CampaignConfig config = DEFAULT;
    for (Option<?> option : Option.listOptions()) {
      config = withDefaultValue(config, option);
    }
    assertThat(OptionCodec.applyOptions(DEFAULT, OptionCodec.encodeOptions(config)).options())
        .isEqualTo(config.options());
  }

  @Test
  void numberOutsideTheRangeNamesItsOption() {
    assertThatThrownBy(() -> OptionCodec.applyOptions(DEFAULT, Map.of("STRATEGY", 3L)))
        .hasMessageStartingWith("strategy: expected one of");
    assertThatThrownBy(() -> OptionCodec.applyOptions(DEFAULT, Map.of("RUNS", 0L)))
        .hasMessageStartingWith("runs: expected an integer");
  }

  private static <T> CampaignConfig withDefaultValue(CampaignConfig config, Option<T> option) {
    return config.withOption(option, option.getDefaultValue());
  }
}
