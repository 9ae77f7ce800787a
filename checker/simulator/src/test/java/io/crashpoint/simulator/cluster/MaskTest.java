package io.crashpoint.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.fake.FakeRuns;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaskTest {
  @Test
  void skippedRestartsCancelTheCrashesAndStopsOfOneIncarnation() {
    String script =
        "steps: [{crash: A}, {write: 1}, {crash: A}, {crash: {nodes: A, at_call: 1}}, {write: 1}]";

    assertThat(runScript(script).statistics().getCrashCount()).isEqualTo(3);
    assertThat(runScript(script, Mask.createSkippedRestarts(0, 2)).statistics().getCrashCount())
        .isEqualTo(1);
  }

  @Test
  void skippedErrorsCoverOnePhase() {
    String script = "steps: [{write: 1}, {crash: {nodes: A, kind: eio, at_call: 1}}, {write: 1}]";

    assertThat(hasIoError(runScript(script, Mask.createSkippedErrors(0, Phase.LEADER)))).isFalse();
    assertThat(hasIoError(runScript(script, Mask.createSkippedErrors(0, Phase.RECOVERY)))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "process-kill, SKIP_RESTARTS",
    "process-kill, SKIP_FILE_FAULTS",
    "eio, SKIP_FAULT",
    "eio, SKIP_ERRORS"
  })
  void anUnmaskingEndsOnlyTheMasksBeforeIt(String faultKind, Mask.Kind maskKind) {
    String script =
        "steps: [{write: 1}]\naddressed_faults: [{node: A, incarnation: 1, phase: leader, role: state.tmp, call: write, kind: %s}]"
            .formatted(faultKind);
    CallAddress address = FakeRuns.createScenario(script).faults().get(0).address();
    Mask unmasking = Mask.createUnmasking(address);
    Mask mask =
        switch (maskKind) {
          case SKIP_RESTARTS -> Mask.createSkippedRestarts(0, 1);
          case SKIP_FILE_FAULTS -> Mask.createSkippedFileFaults(address);
          case SKIP_FAULT -> Mask.createSkippedFault(address);
          default -> Mask.createSkippedErrors(0, Phase.LEADER);
        };

    assertThat(hasFault(runScript(script, mask, unmasking))).isTrue();
    assertThat(hasFault(runScript(script, mask, unmasking, mask))).isFalse();
  }

  @Test
  void killIgnoresANodeOutsideTheCluster() {
    String script = "steps: [{wait: 1s}]";
    Mask kill = Mask.parse(Mask.createKill(0, 500_000).toString());

    assertThat(runScript(script, kill, Mask.createKill(9, 600_000)).statistics().getCrashCount())
        .isEqualTo(1);
  }

  private static boolean hasFault(RunOutcome outcome) {
    return outcome.statistics().getCrashCount() > 0 || hasIoError(outcome);
  }

  private static boolean hasIoError(RunOutcome outcome) {
    return (outcome.statistics().getGoals() & CoverageGoal.IO_ERROR.getBit()) != 0;
  }

  private static RunOutcome runScript(String script, Mask... masks) {
    return FakeRuns.runScenario(FakeRuns.createScenario(script).withMasks(List.of(masks)));
  }
}
