package io.crashpoint.simulator.step;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Script;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.fake.FakeRuns;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LifecycleStepsTest {
  @ParameterizedTest
  @ValueSource(strings = {"limit_disk", "limit_descriptors"})
  void limitOutlastsRestartsAndEndsAfterItsDuration(String step) {
    List<Long> startMillis = new ArrayList<>();

    RunOutcome outcome =
        FakeRuns.runScript(
            "steps: [{write: 1}, {%s: {nodes: A, duration: 1s}}, {crash: A}, {wait: 2s}, {write: 1}]"
                .formatted(step),
            environment -> startMillis.add(environment.getTimeMillis()));

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
    assertThat(startMillis).hasSize(2);
    assertThat(startMillis.get(1) - startMillis.get(0)).isBetween(1_000L, 1_200L);
  }

  @Test
  void limitWithEnoughFreeSpaceFailsNoCall() {
    List<Long> startMillis = new ArrayList<>();

    FakeRuns.runScript(
        "steps: [{limit_disk: {nodes: A, free_bytes: 1KB, duration: 1s}}, {crash: A}, {write: 1}]",
        environment -> startMillis.add(environment.getTimeMillis()));

    assertThat(startMillis.get(1) - startMillis.get(0)).isLessThan(100);
  }

  @Test
  void wallClockJumpOutlastsARestart() {
    List<Long> offsets = new ArrayList<>();

    FakeRuns.runScript(
        "steps: [{jump_clock: {nodes: A, duration: 5s, backward: true}}, {crash: A}, {write: 1}]",
        environment -> offsets.add(environment.getWallClockOffsetMillis()));

    assertThat(offsets).containsExactly(0L, -5_000L);
  }

  @Test
  void stepThatTheRunCannotTakeIsIncomplete() {
    assertThat(FakeRuns.runScript("steps: [{stop: A}]").message())
        .contains("does not declare CLEAN_STOP");
    assertThat(FakeRuns.runScript("steps: [{upgrade: A}]").message())
        .contains("set cluster.upgrade_from");
    assertThat(FakeRuns.runScript("steps: [{change_voters: {to: A, without: leader}}]").message())
        .contains("selects no voter");
  }

  @Test
  void refusesASettingThatTheTargetCannotChange() {
    assertThatThrownBy(
            () ->
                FakeRuns.createScenario(
                    "steps: [{reconfigure: {setting: snapshot.interval, value: 1}}]"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("'snapshot.interval' is not among the target's changeable settings");
  }

  @Test
  void randomFaultsBecomeOptionalArmedFaultsThatDependOnTheSeed() {
    ScenarioFactory factory = FakeRuns.createFactory("steps: [{random_faults: 3}, {write: 5}]");

    Scenario scenario = factory.createScenario(Schedule.createFresh(0, 1));

    assertThat(scenario.steps().subList(0, 3))
        .allMatch(step -> step.isArmedFault() && step.optional());
    assertThat(scenario.script()).isEqualTo(new Script(4, false));
    assertThat(factory.createScenario(Schedule.createFresh(0, 2)).steps())
        .isNotEqualTo(scenario.steps());
  }
}
