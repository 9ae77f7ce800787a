package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks Ratis on its real gRPC, whose streams the adapter decodes. */
@Tag("long")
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

  /** Ratis syncs no directory, and only a decoded reply shows what the node had promised. */
  @Test
  void findsAnAcknowledgedEntryThatAPowerLossUndoes() {
    String script =
        """
        disk: {model: portable}
        steps: [{elect: A}, {write: 3}, {catch_up: all}, {crash: {nodes: B, kind: power-loss, loss: all}}]
        """;
    RunOutcome outcome =
        Simulation.runScenario(
            BUILD.target(),
            BUILD.createScenario(ConfigReader.parse("loss.yaml", script)),
            RunListener.NONE);

    assertThat(outcome.violation().rule()).isEqualTo(Rule.DURABLE_ENTRY_LOST);
  }
}
