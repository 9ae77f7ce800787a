package io.crashpoint.scenario.generation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.Capability;
import io.crashpoint.target.StateMachineCall;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The generator draws the triggers that the declared promises need. */
class GeneratedFaultsTest {
  private static List<Scenario> listScenarios(String text, Capability... capabilities) {
    ScenarioFactory factory =
        new ScenarioFactory(
            ConfigReader.parse("test.yaml", text), new TestTarget(capabilities), "build");
    return IntStream.range(0, 300)
        .mapToObj(seed -> factory.createScenario(Schedule.createFresh(0, seed)))
        .toList();
  }

  private static <T> Stream<T> streamSteps(List<Scenario> scenarios, Class<T> type) {
    return scenarios.stream()
        .flatMap(scenario -> scenario.steps().stream())
        .filter(type::isInstance)
        .map(type::cast);
  }

  @Test
  void failsEachCallOfTheStateMachine() {
    List<Scenario> scenarios =
        listScenarios("faults: {state_machine_errors: 2}", Capability.values());

    assertThat(streamSteps(scenarios, Step.FailStateMachine.class).map(Step.FailStateMachine::call))
        .contains(StateMachineCall.values());
  }

  @Test
  void letsAProcessLingerOnlyIfTheStopEndsAllWork() {
    String text = "faults: {clean_stops: 1}";

    assertThat(streamSteps(listScenarios(text, Capability.values()), Step.Stop.class))
        .anyMatch(stop -> !stop.linger().isZero());
    assertThat(streamSteps(listScenarios(text, Capability.CLEAN_STOP), Step.Stop.class))
        .isNotEmpty()
        .allMatch(stop -> stop.linger().isZero());
  }

  @Test
  void stallsADiskForOverAThousandHeartbeats() {
    assertThat(listScenarios("faults: {idle_percent: 100}", Capability.values()))
        .anyMatch(
            scenario -> {
              Duration heartbeat =
                  scenario.settings().getValue(EnvironmentSettings.HEARTBEAT_INTERVAL);
              return streamSteps(List.of(scenario), Step.StallDisk.class)
                  .anyMatch(stall -> stall.duration().dividedBy(heartbeat) > 1_024);
            });
  }

  @Test
  void startsACycleRightAfterDamage() {
    List<Scenario> scenarios =
        listScenarios(
            "{disk: {model: corrupt}, faults: {cycle_percent: 100}}", Capability.values());

    assertThat(streamSteps(scenarios, Step.class).map(Action::findAction))
        .containsSequence(Action.DAMAGE_DISK, Action.START_CYCLE);
  }
}
