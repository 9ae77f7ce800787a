package io.crashpoint.simulator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.Capability;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fake library ignores every request for a voter change. */
class IdleVoterChangeCheckTest {
  @Test
  void ignoredChangeIsAViolation() {
    assertThat(runVoterChange("{write: 1}", Capability.STEADY_STATE).failureSite())
        .isEqualTo("the requested voter change did not commit in an idle cluster");
  }

  @Test
  void changeIsNotRequiredWithoutTheCapability() {
    assertThat(runVoterChange("{write: 1}").violation()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{isolate: B}", "{block: {from: B, to: A}}", "{pause: {nodes: A, duration: 9s}}"})
  void changeIsNotRequiredDuringAFault(String faultStep) {
    assertThat(runVoterChange("{write: 1}, " + faultStep, Capability.STEADY_STATE).violation())
        .isNull();
  }

  private static RunOutcome runVoterChange(String precedingSteps, Capability... capabilities) {
    return Simulation.runScenario(
        FakeRuns.TARGET.withTarget(new FakeTarget(environment -> {}, capabilities)),
        FakeRuns.createScenario("steps: [" + precedingSteps + ", {change_voters: [A, B]}]"),
        RunListener.NONE);
  }
}
