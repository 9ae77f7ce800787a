package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.verification.CheckResult;
import io.crashpoint.explorer.verification.TargetVerifier;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import java.util.Set;
import java.util.EnumSet;
import io.crashpoint.trace.Message;
import io.crashpoint.model.Rule;


/** Checks Ratis on its real gRPC, whose streams the adapter decodes. */
class RatisGrpcIT {
  private static final Build BUILD =
      Build.loadBuild(TargetBundle.locate(Main.getHome(), "ratis-grpc", List.of()));

  @AfterAll
  static void closeBuild() {
    BUILD.close();
  }

  @Test
  void decodesEachKindOfMessageAcrossResets() {
    Scenario scenario =
        BUILD.createScenario(
            ConfigReader.read(Launcher.ROOT.resolve("examples/connection-resets.yaml")));
    Set<Message.Kind> receivedKinds = EnumSet.noneOf(Message.Kind.class);
    RunListener listener =
        new RunListener() {
          @Override
          public void onEvent(
              long timeMicros, int node, int incarnation, long sequence, Event event) {
            if (event instanceof Event.MessageReceived received) {
              receivedKinds.add(received.message().kind());
            }
          }
        };

    RunOutcome outcome = Simulation.runScenario(BUILD.target(), scenario, listener);

    assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(Verdict.PASS);
    assertThat(receivedKinds)
        .contains(
            Message.Kind.VOTE_REQUEST,
            Message.Kind.VOTE_RESPONSE,
            Message.Kind.APPEND_REQUEST,
            Message.Kind.APPEND_RESPONSE,
            Message.Kind.SNAPSHOT_CHUNK,
            Message.Kind.SNAPSHOT_RESPONSE);
  }

  /** Ratis does not sync the rename of its vote, and only a decoded reply shows that promise. */
  @Test
  void findsAVoteThatAPowerLossUndoes() {
    String script =
        """
        disk: {model: portable}
        steps: [{elect: A}, {write: 1}, {elect: B}, {crash: {nodes: all, kind: power-loss, loss: all}}]
        """;
    RunOutcome outcome =
        Simulation.runScenario(
            BUILD.target(),
            BUILD.createScenario(ConfigReader.parse("vote.yaml", script)),
            RunListener.NONE);

    assertThat(outcome.violation().rule()).isEqualTo(Rule.WRONG_RECOVERED_VOTE);
  }
}
