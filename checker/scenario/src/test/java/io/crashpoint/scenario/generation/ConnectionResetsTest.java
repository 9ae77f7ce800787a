package io.crashpoint.scenario.generation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
import io.crashpoint.target.Target;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.ProtocolProfile;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ConnectionResetsTest {
  @Test
  void targetWithSocketsGetsResetsInPlaceOfRedeliveries() {
    List<Step> steps =
        generateSteps(
            new TestTarget() {
              @Override
              public boolean usesSockets() {
                return true;
              }
            });

    assertThat(steps)
        .noneMatch(Step.Redeliver.class::isInstance)
        .anyMatch(step -> step instanceof Step.ResetConnections reset && reset.afterBytes() == 0)
        .anyMatch(step -> step instanceof Step.ResetConnections reset && reset.afterBytes() > 0);
  }

  @Test
  void serverWithOpaqueStreamsWaitsForMessagesAndRotatesItsMajority() {
    List<Step> steps =
        generateSteps(
            new TestTarget() {
              @Override
              public boolean usesSockets() {
                return true;
              }

              @Override
              public ProtocolProfile getProtocolProfile() {
                return ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.VOTERS);
              }
            });

    assertThat(steps)
        .filteredOn(Step.WaitFor.class::isInstance)
        .map(step -> ((Step.WaitFor) step).event())
        .contains(Trigger.MESSAGE, Trigger.INSTALL_START)
        .doesNotContain(Trigger.CHUNK, Trigger.VOTE, Trigger.APPEND);
    assertThat(IntStream.range(2, steps.size()))
        .anyMatch(
            index ->
                steps.get(index - 2) instanceof Step.Isolate isolate
                    && steps.get(index - 1) instanceof Step.Heal heal
                    && heal.nodes().minus(isolate.nodes()).equals(heal.nodes())
                    && steps.get(index) instanceof Step.WaitFor wait
                    && wait.nodes().equals(heal.nodes())
                    && wait.event() == Trigger.INSTALL_START);
  }

  @Test
  void halfOfTheIsolationsBreakTheConnections() {
    List<Step> steps =
        generateSteps(
            new TestTarget() {
              @Override
              public boolean usesSockets() {
                return true;
              }
            });
    long resetCount =
        IntStream.range(1, steps.size())
            .filter(
                index ->
                    steps.get(index - 1) instanceof Step.Isolate isolate
                        && steps.get(index).equals(new Step.ResetConnections(isolate.nodes(), 0)))
            .count();

    assertThat((double) resetCount / steps.stream().filter(Step.Isolate.class::isInstance).count())
        .isBetween(0.4, 0.6);
  }

  @Test
  void targetWithoutSocketsGetsNoReset() {
    assertThat(generateSteps(new TestTarget()))
        .anyMatch(Step.Redeliver.class::isInstance)
        .noneMatch(Step.ResetConnections.class::isInstance);
  }

  @Test
  void opaqueServerGetsResetsDuringBurstsAndNoStepThatWaitsForAnInstall() {
    List<Step> steps =
        generateSteps(
            new TestTarget() {
              @Override
              public boolean hasClients() {
                return true;
              }

              @Override
              public ProtocolProfile getProtocolProfile() {
                return ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.CLIENTS);
              }
            });

    assertThat(steps)
        .noneMatch(step -> step instanceof Step.WaitFor wait && wait.event() == Trigger.CHUNK)
        .noneMatch(
            step -> step instanceof Step.Crash crash && crash.phase() == PhaseFilter.INSTALL);
    // A reset that follows an isolation belongs to that.
    assertThat(IntStream.range(2, steps.size() - 1))
        .filteredOn(index -> steps.get(index).equals(new Step.ResetConnections(Nodes.LEADER, 0)))
        .filteredOn(index -> !(steps.get(index - 1) instanceof Step.Isolate))
        .isNotEmpty()
        .allMatch(
            index ->
                steps.get(index - 2) instanceof Step.Burst
                    && steps.get(index + 1) instanceof Step.Burst);
  }

  private static List<Step> generateSteps(Target target) {
    ScenarioFactory factory = new ScenarioFactory(ConfigReader.createDefault(), target, "build");
    return LongStream.range(0, 200)
        .mapToObj(seed -> factory.createScenario(Schedule.createFresh(0, seed)))
        .flatMap(scenario -> scenario.steps().stream())
        .toList();
  }
}
