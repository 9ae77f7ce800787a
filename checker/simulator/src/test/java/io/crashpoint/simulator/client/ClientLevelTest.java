package io.crashpoint.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeServer;
import io.crashpoint.simulator.fake.LoggingLibrary;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.client.TargetClient;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientLevelTest {
  private static final List<Class<?>> CLASSES = List.of(FakeServer.class, FakeServer.Client.class);
  private static final LoadedTarget TARGET =
      FakeRuns.loadAdapter(CLASSES, "threads=simulated\nsockets=simulated", List.of());
  private static final LoadedTarget PROMISING_TARGET =
      FakeRuns.loadAdapter(
          List.of(FakeServer.Promising.class, FakeServer.class, FakeServer.Client.class),
          "threads=simulated\nsockets=simulated",
          List.of());
  private static final String POWER_LOSS =
      "[{write: 20}, {crash: {nodes: A, kind: power-loss, loss: all}}, {restart: A}]";

  @Test
  void durableServerPassesAndReplays() {
    RunOutcome outcome = runScript(1, "none", POWER_LOSS, RunListener.NONE);

    assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(Verdict.PASS);
    assertThat(runScript(1, "none", POWER_LOSS, RunListener.NONE).traceDigest())
        .isEqualTo(outcome.traceDigest());
  }

  @Test
  void finalReadsFindALostWrite() {
    RunOutcome outcome = runScript(1, "no-sync", POWER_LOSS, RunListener.NONE);

    assertThat(outcome.violation().cause()).isEqualTo("write-missing-after-power-loss");
  }

  @Test
  void finalReadsFindARefusedWriteOfANewKey() {
    String steps = "[{write: 40}]\ntraffic: {value_bytes: 200}";

    assertThat(runScript(1, "size-limit", steps, RunListener.NONE).verdict())
        .isEqualTo(Verdict.PASS);
    assertThat(runScript(1, "size-limit-after-write", steps, RunListener.NONE).violation().cause())
        .isEqualTo("refused-write-visible");
  }

  @Test
  void deletesKeysThatNoLaterWriteReplaces() {
    String steps = "[{write: 300}]";

    assertThat(runScript(1, "none", steps, RunListener.NONE).verdict()).isEqualTo(Verdict.PASS);
    assertThat(runScript(1, "ignores-old-deletes", steps, RunListener.NONE).violation().cause())
        .isEqualTo("completed-write-missing");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | no-sync                | [{write: 20}, {crash: {nodes: A, kind: power-loss, loss: all}}, {restart: A}] | write lost after a power loss
          1 | ignores-old-deletes    | [{write: 300}] | delete lost
          3 | voter-is-stale         | [{wait: 1s}]   | write missing in some final reads
          3 | isolated-voter-is-stale | [{write: 20}, {isolate: C}, {burst: {count: 20, nodes: C}}, {wait: 2s}] | stale read in a minority
          1 | one-read-is-stale | [{write: 100}] | stale read in a majority
          1 | size-limit-after-write | [{write: 40}], traffic: {value_bytes: 200} | refused-write-visible after refused KEY VALUE;
          """)
  void laterReadsTellBugsWithOneSubCaseApart(
      int voterCount, String bug, String steps, String expectedMechanism) {
    Scenario scenario =
        createScenario(TARGET, voterCount, bug, steps.replace(", traffic", "\ntraffic"));

    assertThat(Simulation.diagnoseAnomaly(TARGET, scenario)).isEqualTo(expectedMechanism);
  }

  @Test
  void finalReadsReachEveryVoter() {
    assertThat(runScript(3, "voter-is-stale", "[{wait: 1s}]", RunListener.NONE).violation().cause())
        .isEqualTo("completed-write-missing");
  }

  /** No majority of this server works without A, so the next check is the one that must fail. */
  @Test
  void voterMayRefuseClientsUnlessTheTargetPromisesOtherwise() {
    String steps = "[{write: 3}]";

    assertThat(runScript(3, "voter-refuses", steps, RunListener.NONE).violation().message())
        .contains("a connected majority served no client");
    assertThat(
            runScript(PROMISING_TARGET, 3, "none", steps, RunListener.NONE).violation().message())
        .contains("a connected majority served no client");
    assertThat(
            runScript(PROMISING_TARGET, 3, "voter-refuses", steps, RunListener.NONE)
                .violation()
                .message())
        .contains("a voter served no client", "RefusedException: refused", "through C");
  }

  /** Each attempt without A fails, and a pause without failed calls follows it. */
  @Test
  void onlyLaterAttemptsInABareMajorityAllowForADiskBacklog() {
    List<Integer> failureCounts = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          private long lastFailureMicros = -3_000_001;

          @Override
          public void onEvent(
              long timeMicros, int node, int incarnation, long sequence, Event event) {
            if (event instanceof Event.OperationEnded ended
                && ended.result() == Event.OperationResult.UNKNOWN) {
              if (timeMicros - lastFailureMicros > 3_000_000) {
                failureCounts.add(0);
              }
              lastFailureMicros = timeMicros;
              failureCounts.set(
                  failureCounts.size() - 1, failureCounts.get(failureCounts.size() - 1) + 1);
            }
          }
        };

    runScript(3, "none", "[{write: 100}]\ndisk: {latency: 10ms}", listener);

    assertThat(failureCounts).hasSize(10);
    assertThat(2 * Collections.min(failureCounts.subList(0, 5)))
        .isLessThan(Collections.min(failureCounts.subList(5, 10)));
  }

  @Test
  void cleanStopUnderTrafficKeepsWrites() {
    String steps = "[{write: 10}, {burst: {count: 5, nodes: A}}, {stop: A}, {restart: A}]";

    RunOutcome outcome = runScript(PROMISING_TARGET, 1, "none", steps, RunListener.NONE);

    assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(Verdict.PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "'{transfer: B}', TargetClient.transferLeadership",
    "'{change_voters: {to: [A, B, D]}}', TargetClient.changeVoters"
  })
  void declaredCallThatTheClientLacksIsAnErrorOfTheAdapter(String step, String method) {
    String steps = "[{write: 3}, " + step + "]";

    assertThatThrownBy(() -> runScript(PROMISING_TARGET, 3, "none", steps, RunListener.NONE))
        .hasMessageContaining("implement " + method);
  }

  @ParameterizedTest
  @ValueSource(strings = {"settle_majority", "settle_successor", "settle_under_load"})
  void stepThatNeedsIndexesIsInconclusive(String step) {
    RunOutcome outcome = runScript(1, "none", "[{write: 3}, " + step + "]", RunListener.NONE);

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("claim level STATE_MACHINE");
  }

  @ParameterizedTest
  @CsvSource({
    "missing-class, codec/Names",
    "task-lacks-class-once, codec/Names",
    "invalid-client-setting, client_pool_size"
  })
  void caughtErrorOfTheBundleIsNoStall(String bug, String expectedText) {
    assertThatThrownBy(() -> runScript(1, bug, "[{write: 3}]", RunListener.NONE))
        .hasMessageContaining(expectedText);
  }

  @Test
  void probeForAnOptionalClassHidesNoStall() {
    assertThat(
            runScript(1, "probes-once-and-refuses", "[{write: 3}]", RunListener.NONE)
                .violation()
                .rule())
        .isEqualTo(Rule.NO_PROGRESS);
  }

  /** The server acknowledges the change, and keeps its data on A. */
  @Test
  void removedNodeDoesNotCountInTheFinalMajority() {
    LoadedTarget target =
        FakeRuns.loadAdapter(
            List.of(
                FakeServer.IgnoringChanges.class,
                FakeServer.IgnoringClient.class,
                FakeServer.class,
                FakeServer.Client.class),
            "threads=simulated\nsockets=simulated",
            List.of());

    RunOutcome outcome =
        runScript(target, 1, "none", "[{write: 3}, {change_voters: [B]}]", RunListener.NONE);

    assertThat(outcome.failureSite()).startsWith("a connected majority served no client");
  }

  /** Only the client of the build under test is broken. */
  @Test
  void clientsKeepTheEarlierBuild() {
    TargetBundle bundle =
        FakeRuns.createBundle(
            CLASSES, "threads=simulated\nsockets=simulated", List.of(LoggingLibrary.class));
    LoadedTarget loaded = LoadedTarget.load(bundle.withEarlierJars(bundle.libraryJars()));
    LoadedTarget target =
        loaded.withTarget(
            new ForwardingTarget(loaded.getTarget()) {
              @Override
              public TargetClient openClient(ProcessEnvironment environment, int node)
                  throws IOException {
                throw new IOException("unknown request");
              }
            });
    Scenario scenario = createScenario(target, 1, "none", "[{write: 3}]");

    RunOutcome outcome =
        Simulation.runScenario(
            target,
            scenario.withSettings(scenario.settings().withValue(ClusterSettings.UPGRADE_FROM, 1L)),
            RunListener.NONE);

    assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(Verdict.PASS);
  }

  @Test
  void exceptionOfStartServerIsAFailedRestart() {
    assertThat(runScript(1, "no-restart", POWER_LOSS, RunListener.NONE).violation().rule())
        .isEqualTo(Rule.CANNOT_RESTART);
  }

  @Test
  void unansweredFinalReadsAreAStallWithTheClientsException() {
    assertThat(runScript(1, "no-reads", "[{write: 3}]", RunListener.NONE).violation().message())
        .contains("the cluster served no client", "the last call threw java.io.EOFException");
  }

  @Test
  void majorityThatDependsOnOneNodeStalls() {
    assertThat(runScript(3, "none", "[{write: 3}]", RunListener.NONE).violation().message())
        .contains("a connected majority served no client")
        .containsPattern("; the check isolated A 10 times for 6\\d{3} ms");
  }

  @Test
  void isolationCutsOffOnlyOneClientProcess() {
    Set<Integer> callingClients = new HashSet<>();
    Set<Integer> servedClients = new HashSet<>();
    RunListener listener =
        new RunListener() {
          private int step;

          @Override
          public void onStep(int stepIndex, long timeMicros) {
            step = stepIndex;
          }

          @Override
          public void onEvent(long micros, int node, int incarnation, long sequence, Event event) {
            if (step == 2 && event instanceof Event.OperationStarted) {
              callingClients.add(node);
            } else if (step == 2
                && event instanceof Event.OperationEnded response
                && response.result() == Event.OperationResult.SUCCEEDED) {
              servedClients.add(node);
            }
          }
        };

    runScript(1, "none", "[{isolate: A}, {wait: 100ms}, {write: 20}]", listener);

    assertThat(callingClients).containsOnly(24, 25);
    assertThat(servedClients).containsOnly(25);
  }

  @Test
  void onlyACachedAddressStallsWhenANodeReturnsAtANewOne() {
    String steps = POWER_LOSS + "\nnetwork: {new_address_percent: 100}";

    assertThat(runScript(1, "none", steps, RunListener.NONE).verdict()).isEqualTo(Verdict.PASS);
    assertThat(runScript(1, "cached-address", POWER_LOSS, RunListener.NONE).verdict())
        .isEqualTo(Verdict.PASS);
    assertThat(runScript(1, "cached-address", steps, RunListener.NONE).violation().message())
        .contains("the cluster served no client", "NoRouteToHostException");
  }

  @Test
  void synchronizedClocksAgree() {
    List<String> lines = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public boolean readsLog() {
            return true;
          }

          @Override
          public void onLog(long timeMicros, int node, String text) {
            lines.add(text);
          }
        };

    runScript(3, "none", "[{write: 1}]", listener);

    assertThat(lines.subList(0, 3))
        .containsOnly(lines.get(0))
        .allMatch(line -> line.startsWith("starts at"));
  }

  @Test
  void refusesClientsWithoutSimulatedSockets() {
    assertThatThrownBy(() -> FakeRuns.loadAdapter(CLASSES, "threads=simulated", List.of()))
        .hasMessageContaining("must say threads=simulated and sockets=simulated");
  }

  private static RunOutcome runScript(
      int voterCount, String bug, String steps, RunListener listener) {
    return runScript(TARGET, voterCount, bug, steps, listener);
  }

  private static RunOutcome runScript(
      LoadedTarget target, int voterCount, String bug, String steps, RunListener listener) {
    return Simulation.runScenario(target, createScenario(target, voterCount, bug, steps), listener);
  }

  private static Scenario createScenario(
      LoadedTarget target, int voterCount, String bug, String steps) {
    String yaml =
        """
        cluster: {voters: %s, spares: 1}
        clock: {election_timeout: 200ms, heartbeat_interval: 50ms}
        library: {bug: %s}
        steps: %s
        """
            .formatted(voterCount, bug, steps);
    ScenarioFactory factory =
        new ScenarioFactory(ConfigReader.parse("test.yaml", yaml), target.getTarget(), "0");
    return factory.createScenario(Schedule.createFresh(0, 1));
  }
}
