package io.crashpoint.scenario.seed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LossKind;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.distribution.Generator;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedTokenTest {
  private static final Fault FAULT =
      new Fault(
          new CallAddress(1, 2, Phase.INSTALL, "#a3f1", CallKind.RENAME, 300),
          new FaultEffect(
              FaultKind.POWER_LOSS,
              new Loss(LossKind.JOURNAL_PREFIX, 2),
              Duration.ofMillis(20),
              Nodes.ALL));
  private static final Schedule SCHEDULE =
      Schedule.createFresh(3, -7, new Generation(Generator.CYCLE, true, 300))
          .withFault(FAULT, new Branch(9, 1, 1234))
          .withReduction(
              new Reduction(
                  Set.of(ClusterSettings.FULL_SIZE, ClusterSettings.SPARES),
                  Set.of(0),
                  List.of(new Reduction.KeptStep(0, 0), new Reduction.KeptStep(40, 7))));
  private static final SeedToken TOKEN = new SeedToken(0xabcdef, 0x1234, SCHEDULE);

  @Test
  void parsesWhatItPrints() {
    assertThat(SeedToken.parse(TOKEN.toString())).isEqualTo(TOKEN);
    SeedToken fresh = new SeedToken(1, 2, Schedule.createFresh(0, 99));
    assertThat(SeedToken.parse(fresh.toString())).isEqualTo(fresh);
  }

  /**
   * Users store seeds, and a seed holds enum ordinals: reordering an enum needs a new seed version.
   */
  @Test
  void keepsTheFormatOfItsVersion() {
    assertThat(TOKEN)
        .hasToString(
            "s675uvBbQkA_n__________wEFrAIEAQkB0gkBAQIB8ccCCKwCAQQCoJwBgICAgCACAAIBAAIAxwINcA");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s1z_DpBfdKAaWm78eRugoAAQEBAY88AQEAAQCgnAEAgLABPwMgMEAjfA",
        "s2z_DpBfdKAaWm78eRugoA"
      })
  void refusesASeedOfAnotherGeneratorVersion(String seed) {
    assertThatThrownBy(() -> SeedToken.parse(seed))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(
            "comes from version " + seed.charAt(1) + " of the scenario generator");
  }

  @Test
  void refusesEveryTruncation() {
    String text = TOKEN.toString();
    for (int length = 0; length < text.length(); length++) {
      String prefix = text.substring(0, length);
      assertThatThrownBy(() -> SeedToken.parse(prefix))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("seed");
    }
  }

  @Test
  void refusesChangedLetterCase() {
    assertThatThrownBy(() -> SeedToken.parse(TOKEN.toString().toLowerCase(Locale.ROOT)))
        .hasMessageContaining("letter case");
  }
}
