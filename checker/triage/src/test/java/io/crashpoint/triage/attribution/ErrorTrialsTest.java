package io.crashpoint.triage.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import io.crashpoint.triage.finding.Cause;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The length of a run must not decide which I/O error is stated as its cause. */
class ErrorTrialsTest {
  private static final String KILL =
      "{crash: {nodes: B, kind: process-kill}}, {restart: B}, {catch_up: B}";
  private static final String ERROR =
      "{node: B, incarnation: 1, phase: recovery, role: %s, call: write, occurrence: %d, kind: %s}";

  private static LoadedTarget raft;

  @BeforeAll
  static void loadTarget(@TempDir Path directory) throws URISyntaxException {
    raft = AttributorTest.loadFaultyLibrary(directory);
  }

  /** The error only makes the deletion earlier, so the violating run is short. */
  @Test
  void windowThatErrorFreeRunsReachMuchLaterIsNoMishandledError() {
    LoadedTarget target =
        raft.withTarget(
            new ForwardingTarget(raft.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                FaultyStorage storage = new FaultyStorage(environment.getDataDirectory());
                var executor = environment.getProtocolExecutor();
                executor.schedule(new FutureTask<>(storage.deleteLongAfterError()), 2_000);
                executor.schedule(new FutureTask<>(storage::deleteFile), 60_000);
                return super.startNode(environment);
              }

              @Override
              public String getFileRole(String path) {
                return path.matches("identity|unused") ? "part" : path;
              }
            });

    Cause cause =
        findCause(
            target,
            "elect, {wait: 3s}, " + KILL + ", {wait: 70s}",
            List.of(ERROR.formatted("part", 2, "eio")));

    assertThat(cause.signature()).startsWith("crash-window after delete of part");
  }

  /** The replay without any error exceeds the work limit of the reseeded runs. */
  @Test
  void longRunNamesTheEarlierOfTwoErrors() {
    LoadedTarget target =
        raft.withTarget(
            new ForwardingTarget(raft.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                new FaultyStorage(environment.getDataDirectory()).ignoreTwoWriteErrors();
                // Each open is 40 units of work, so three starts of C exceed 8,000,000.
                for (int count = environment.getNodeId() == 2 ? 70_000 : 0; count > 0; count--) {
                  FileChannel.open(environment.getDataDirectory()).close();
                }
                return super.startNode(environment);
              }

              @Override
              public String getFileRole(String path) {
                return path;
              }
            });
    List<String> errors =
        List.of(ERROR.formatted("identity.tmp", 1, "eio"), ERROR.formatted("unused", 1, "eio"));

    String steps = "elect, " + "{write: 1}, {crash: C}, {restart: C}, {catch_up: C}, ".repeat(2);

    assertThat(findCause(target, steps + KILL, errors).signature())
        .isEqualTo("mishandled-error on identity.tmp: cannot-restart");
  }

  /** No run without the error deletes the file, so no trial tests that deletion. */
  @Test
  void errorThatNoTrialHasTestedIsNotNamed() {
    LoadedTarget target =
        raft.withTarget(
            new ForwardingTarget(raft.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                var task = new FaultyStorage(environment.getDataDirectory()).deleteLongAfterError();
                environment.getProtocolExecutor().schedule(new FutureTask<>(task), 2_000);
                return super.startNode(environment);
              }

              @Override
              public String getFileRole(String path) {
                return path.matches("identity|unused") ? "part" : path;
              }
            });

    Cause cause =
        findCause(target, "elect, {wait: 3s}, " + KILL, List.of(ERROR.formatted("part", 2, "eio")));

    assertThat(cause.signature()).matches("crash-window after delete .*, after an I/O error");
    assertThat(cause.title()).startsWith("Cause unknown");
    assertThat(cause.repair()).isEmpty();
  }

  @Test
  void fifthOfSixErrorsIsNamed() {
    LoadedTarget target =
        raft.withTarget(
            new ForwardingTarget(raft.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                new FaultyStorage(environment.getDataDirectory()).ignoreSixWriteErrors();
                return super.startNode(environment);
              }

              @Override
              public String getFileRole(String path) {
                return path;
              }
            });
    List<String> errors =
        Stream.concat(
                Stream.of(ERROR.formatted("identity.tmp", 1, "eio")),
                Stream.of(1, 2, 3, 4, 5).map(count -> ERROR.formatted("unused", count, "eio")))
            .toList();

    assertThat(findCause(target, "elect, " + KILL, errors).signature())
        .isEqualTo("mishandled-error on identity.tmp: cannot-restart");
  }

  private static Cause findCause(LoadedTarget target, String steps, List<String> faults) {
    String config = "steps: [" + steps + "]\naddressed_faults: " + faults;
    Scenario scenario =
        new ScenarioFactory(ConfigReader.parse("test", config), raft.getTarget(), "")
            .createScenario(Schedule.createFresh(0, 1));
    RunOutcome outcome = Simulation.runScenario(target, scenario, RunListener.NONE);
    assertThat(outcome.violation()).as(outcome.message()).isNotNull();
    List<Cause> causes = Attributor.findCauses(target, scenario, outcome);
    assertThat(causes).hasSize(1);
    return causes.get(0);
  }
}
