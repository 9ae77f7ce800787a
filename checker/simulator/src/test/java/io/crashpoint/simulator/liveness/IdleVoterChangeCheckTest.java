package io.crashpoint.simulator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fake library ignores every request for a voter change. */
class IdleVoterChangeCheckTest {
  @Test
  void ignoredChangeIsAViolation() {
    assertThat(runVoterChange("{write: 1}", Capability.STEADY_STATE).failureSite())
        .isEqualTo("the requested voter change did not commit in an idle cluster");
  }

  @ParameterizedTest
  @EnumSource(names = {"HEARTBEAT", "APPEND_RESPONSE", "OTHER"})
  void ignoredChangeIsAViolationWhateverAnIdleNodeSends(Message.Kind kind) {
    Message message = new Message(kind, 1, 0, 0, false);
    FakeTarget target =
        new FakeTarget(
            environment -> sendPeriodically(environment, 0, message), Capability.STEADY_STATE);

    assertThat(runVoterChange("{write: 1}", target).failureSite())
        .isEqualTo("the requested voter change did not commit in an idle cluster");
  }

  @Test
  void changeIsNotRequiredWhileANewVoterFailsToCatchUp() {
    Message chunk = new Message(Message.Kind.OTHER, 1, 0, 0, false);
    FakeTarget target =
        new FakeTarget(
            environment -> sendPeriodically(environment, 1, chunk), Capability.STEADY_STATE);

    assertThat(runVoterChange("{write: 1}", target).violation()).isNull();
  }

  @Test
  void laggingVoterThatGetsOnlyHeartbeatsIsAViolation() {
    Message heartbeat = new Message(Message.Kind.HEARTBEAT, 1, 0, 0, false);
    FakeTarget target =
        new FakeTarget(
            environment -> sendPeriodically(environment, 1, heartbeat), Capability.STEADY_STATE);

    assertThat(runVoterChange("{write: 1}", target).failureSite())
        .isEqualTo("the requested voter change did not commit in an idle cluster");
  }

  private static void sendPeriodically(NodeEnvironment environment, int receiver, Message message) {
    if (environment.getNodeId() == 0) {
      environment.sendMessage(receiver, "", message);
      environment
          .getProtocolExecutor()
          .schedule(() -> sendPeriodically(environment, receiver, message), 50);
    }
  }

  @Test
  void changeIsNotRequiredWithoutTheCapability() {
    assertThat(runVoterChange("{write: 1}").violation()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{isolate: B}", "{block: {from: B, to: A}}", "{pause: {nodes: A, duration: 10m}}"})
  void changeIsNotRequiredDuringAFault(String faultStep) {
    assertThat(runVoterChange("{write: 1}, " + faultStep, Capability.STEADY_STATE).violation())
        .isNull();
  }

  private static RunOutcome runVoterChange(String precedingSteps, Capability... capabilities) {
    return runVoterChange(precedingSteps, new FakeTarget(environment -> {}, capabilities));
  }

  private static RunOutcome runVoterChange(String precedingSteps, FakeTarget target) {
    return Simulation.runScenario(
        FakeRuns.TARGET.withTarget(target),
        FakeRuns.createScenario("steps: [" + precedingSteps + ", {change_voters: [A, B]}]"),
        RunListener.NONE);
  }
}
