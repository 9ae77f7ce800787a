package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the bundled release of ZooKeeper, a whole server on simulated sockets. */
class ZooKeeperIT {
  private static final int B = 1;
  private static final TargetBundle BUNDLE =
      TargetBundle.locate(Main.getHome(), "zookeeper", List.of());
  private static Build build;

  @BeforeAll
  static void loadBuild() {
    build = Build.loadBuild(BUNDLE);
  }

  @AfterAll
  static void closeBuild() {
    build.close();
  }

  @Test
  @Tag("long")
  void passesEveryCheckOfAnAdapter(@TempDir Path outputDirectory) {
    assertThat(TargetVerifier.verifyBundle(BUNDLE, 3, outputDirectory, Path::toString))
        .filteredOn(result -> result.isFailed() || result.status() == CheckResult.Status.UNCOVERED)
        .extracting(CheckResult::name, CheckResult::status)
        .containsExactly(tuple("client deletes", CheckResult.Status.UNCOVERED));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void installsASnapshotInEachProfileOfTheDecidingCase(int profileIndex) {
    Scenario scenario =
        new ScenarioFactory(
                ConfigReader.read(Launcher.ROOT.resolve("examples/retained-voter.yaml")),
                build.target().getTarget(),
                "build")
            .createScenario(Schedule.createFresh(profileIndex, 1));

    assertThat(recordPassingRun(scenario, B)).anyMatch(Event.InstallFinished.class::isInstance);
  }

  /** Among equal logs, ZooKeeper prefers the highest id. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void electsNodesOfLowRank(int voterCount) {
    String script =
        "{cluster: {voters: %s}, steps: [{elect: A}, {elect: B}]}".formatted(voterCount);

    assertThat(recordPassingRun(parseScenario(script), B))
        .anyMatch(Event.BecameLeader.class::isInstance);
  }

  /** A vote waits 200 ms of the node's time for a better one, a whole unscaled election timeout. */
  @Test
  void electsALeaderWithinAnElectionTimeoutOfScenarioTime() {
    List<Long> electionMicros = new ArrayList<>();

    Simulation.runScenario(
        build.target(),
        parseScenario("steps: [{write: 1}]"),
        new RunListener() {
          @Override
          public void onEvent(long micros, int node, int incarnation, long sequence, Event event) {
            if (event instanceof Event.BecameLeader) {
              electionMicros.add(micros);
            }
          }
        });

    assertThat(electionMicros).singleElement().matches(micros -> micros < 200_000);
  }

  @Test
  void restartsARemovedServerAndAddsItAgain() {
    Scenario scenario =
        parseScenario(
            """
            cluster: {voters: 3, spares: 1}
            steps:
              - write: 2
              - change_voters: [A, C, D]
              - wait: 1s
              - crash: {nodes: B, kind: process-kill}
              - restart: B
              - change_voters: [A, B, D]
            """);

    assertThat(recordPassingRun(scenario, B))
        .filteredOn(Event.Recovered.class::isInstance)
        .map(event -> ((Event.Recovered) event).state().configuration().toString())
        .containsExactly("A,B,C", "A,C,D");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsClientProcessesOnlyIfTheSettingSaysSo(boolean enabled) {
    String script = "{traffic: {client_processes: %s}, steps: [{write: 5}]}".formatted(enabled);
    int firstClient = 'Z' - 'A';

    assertThat(
            recordPassingRun(parseScenario(script), firstClient).stream()
                .anyMatch(Event.OperationEnded.class::isInstance))
        .isEqualTo(enabled);
  }

  @Test
  void findsALeaderAndAFollowerAtNewAddresses() {
    String script =
        """
        network: {new_address_percent: 100}
        steps: [{write: 2}, {crash: {nodes: [B, C], kind: process-kill}}, {restart: all}, {write: 2}]
        """;

    assertThat(recordPassingRun(parseScenario(script), B))
        .filteredOn(Event.Recovered.class::isInstance)
        .hasSize(2);
  }

  private static Scenario parseScenario(String text) {
    return build.createScenario(ConfigReader.parse("scenario", text));
  }

  /** Returns the events of {@code observedNode}. */
  private static List<Event> recordPassingRun(Scenario scenario, int observedNode) {
    List<Event> events = new ArrayList<>();
    RunOutcome outcome =
        Simulation.runScenario(
            build.target(),
            scenario,
            new RunListener() {
              @Override
              public void onEvent(
                  long timeMicros, int node, int incarnation, long sequence, Event event) {
                if (node == observedNode) {
                  events.add(event);
                }
              }
            });
    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
    return events;
  }
}
