package io.crashpoint.scenario.step;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.setting.Durations;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.scenario.setting.Nodes;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StepTest {
  @ParameterizedTest
  @EnumSource(Action.class)
  void everyActionParsesWhatItFormats(Action action) {
    Step step =
        action.createStep(
            Map.of(
                Parameter.FROM,
                Nodes.LEADER,
                Parameter.GROUPS,
                new Groups(0b1010),
                Parameter.TO,
                Nodes.createRange(2),
                Parameter.NODES,
                Nodes.LEADER.plus(Nodes.createSingleton(2)),
                Parameter.DURATION,
                Duration.ofMillis(7),
                Parameter.WAIT,
                false));
    assertThat(Action.findAction(step)).isEqualTo(action);
    assertThat(
            ConfigReader.parse("test.yaml", "steps:\n  - " + step.format())
                .profiles()
                .get(0)
                .steps())
        .containsExactly(step);
  }

  @Test
  void formatOmitsDefaultArguments() {
    assertThat(new Step.Write(3).format()).isEqualTo("write: 3");
    assertThat(new Step.StallDisk(Nodes.createRange(2), Duration.ofMillis(100), 2).format())
        .isEqualTo("stall_disk: {nodes: [A, B], executor: 2}");
  }

  @Test
  void faultEffectKeepsTheFormThatLedgersStore() throws IOException {
    String stored =
        """
        {"kind":"POWER_LOSS","loss":{"kind":"ALL","parameter":0},"downtimeMicros":1500,"peers":4294967298}""";
    FaultEffect effect =
        new FaultEffect(
            FaultKind.POWER_LOSS,
            Loss.ALL,
            Durations.fromMicros(1500),
            Nodes.LEADER.plus(Nodes.createSingleton(1)));
    ObjectMapper mapper = new ObjectMapper();
    assertThat(mapper.writeValueAsString(effect)).isEqualTo(stored);
    assertThat(mapper.readValue(stored, FaultEffect.class)).isEqualTo(effect);
    assertThat(mapper.readValue(stored.replace("4294967298", "0"), FaultEffect.class).peers())
        .isEqualTo(Nodes.NONE);
  }

  @Test
  void groupKeySelectsTheGroupsOfOneStep() {
    String yaml = "steps: [{select_groups: 3}, {write: {count: 2, group: [1, 2]}}, {write: 5}]";

    assertThat(ConfigReader.parse("test.yaml", yaml).profiles().get(0).steps())
        .extracting(Step::format)
        .containsExactly(
            "select_groups: 3",
            "select_groups: [1, 2]",
            "write: 2",
            "select_groups: 3",
            "write: 5");
  }
}
