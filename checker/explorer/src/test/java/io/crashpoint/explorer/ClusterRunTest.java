package io.crashpoint.explorer;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.addStartHook;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.workload.ListWorkload;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules of the simulator that need a library with several nodes and snapshots. */
class ClusterRunTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"false, VIOLATION", "true, PASS"})
  void damageOfTheLeaderExemptsAFollowerOnlyOnceItWasRead(boolean readsFiles, Verdict expected) {
    LoadedTarget target =
        CORRECT.withTarget(
            new ForwardingTarget(CORRECT.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                if (environment.getNodeId() == 0 && readsFiles) {
                  environment
                      .getProtocolExecutor()
                      .schedule(() -> readFiles(environment.getDataDirectory()), 2_000);
                } else if (environment.getNodeId() == 1) {
                  environment
                      .getProtocolExecutor()
                      .schedule(
                          () -> {
                            throw new IllegalStateException("bug");
                          },
                          6_000);
                }
                return super.startNode(environment);
              }
            });

    assertThat(
            runScript(
                    target,
                    "disk: {model: corrupt}\nsteps: [{elect: A}, {write: 9}, {damage_disk: A}, {wait: 4s}, {write: 3}, {wait: 4s}]")
                .verdict())
        .isEqualTo(expected);
  }

  @Test
  void stallOfANodeThatRefusesEachStartIsReported() {
    Set<Integer> startedNodes = new HashSet<>();
    LoadedTarget target =
        CORRECT.withTarget(
            new ForwardingTarget(CORRECT.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                if (!startedNodes.add(environment.getNodeId())) {
                  throw new IOException("the disk is empty");
                }
                return super.startNode(environment);
              }
            });

    RunOutcome outcome = runScript(target, "steps: [{elect: A}, {write: 3}, {lose_disk: B}]");

    assertThat(outcome.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.violation().message()).startsWith("B stalled during recovery");
  }

  @Test
  void scriptedCrashWaitsForASnapshotWhoseSaveIsNotReported() {
    LoadedTarget target =
        CORRECT.withTarget(
            new ForwardingTarget(CORRECT.getTarget()) {
              @Override
              public ProtocolProfile getProtocolProfile() {
                return super.getProtocolProfile().withClaimLevel(ClaimLevel.LEADERS);
              }
            });

    RunOutcome outcome =
        runScript(
            target,
            "steps: [{elect: A}, {write: 3}, {catch_up: B}, {snapshot: B}, {crash: {nodes: B, kind: process-kill}}]");

    assertThat(outcome.statistics().getGoals() & CoverageGoal.RECOVERY_FROM_SNAPSHOT.getBit())
        .isNotZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cluster: {voters: 5}\nsteps: [{elect: A}, {write: 3}, {lose_disk: B}, {stall_disk: {nodes: A, duration: 5m, executor: 1}}]"
      })
  void checkThatIsolatesNodesWaitsForTheEndOfAStall(String script) {
    assertThat(runScript(CORRECT, script).verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void stepThatCompletesInNoRepetitionPreventsAPass() {
    RunOutcome outcome =
        runScript(
            CORRECT,
            "steps: [{elect: A}, {isolate: B}, {write: 20}, {snapshot: A}, start_cycle, {heal: B}, {wait_for: {event: install-end, nodes: B}}, {repeat_cycle: 2}]");

    assertThat(outcome.message()).endsWith("step 7 completed in no repetition");
  }

  @Test
  void singleRepetitionOfACycleFindsALeak() {
    LoadedTarget target =
        addStartHook(
            root -> {
              try (Stream<Path> files = Files.list(root)) {
                Files.createFile(root.resolve("leftover-" + files.count()));
              }
            });

    assertThat(
            runScript(
                    target,
                    "steps: [{elect: A}, start_cycle, {crash: {nodes: B, kind: process-kill}}, repeat_cycle]")
                .failureSite())
        .isEqualTo("growth of files");
  }

  @ParameterizedTest
  @ValueSource(classes = {ListWorkload.class, ListWorkload.WithFiles.class})
  void growthOfAWorkloadIsNoLeak(Class<?> workload) throws IOException {
    try (LoadedTarget target = TestTargets.loadWorkload(workload, directory)) {
      RunOutcome outcome =
          runScript(target, "steps: [{elect: A}, start_cycle, {write: 2}, {repeat_cycle: 2}]");
      assertThat(outcome.verdict())
          .as(outcome.failureSite() + outcome.message())
          .isEqualTo(Verdict.PASS);
    }
  }

  private static RunOutcome runScript(LoadedTarget target, String script) {
    return Simulation.runScenario(
        target,
        createExecutor(target, script)
            .getScenarioFactory()
            .createScenario(Schedule.createFresh(0, 1)),
        RunListener.NONE);
  }

  private static void readFiles(Path root) {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readAllBytes(file)).isNotNull();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
