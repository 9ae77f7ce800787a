package io.crashpoint.explorer.probe;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.addStartHook;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static io.crashpoint.explorer.TestTargets.createUnsafely;
import static io.crashpoint.explorer.TestTargets.executeFirstRun;
import static io.crashpoint.explorer.TestTargets.parseSeed;
import static io.crashpoint.explorer.TestTargets.replaySeed;
import static io.crashpoint.explorer.TestTargets.syncPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.triage.finding.FindingId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProbeTest {
  private static final String CONFIG =
      "steps: [{elect: A}, {write: 3}]\nsearch: {probes: 1000, %s}";

  /** A start that finds the temporary file of an interrupted start repairs it unsafely. */
  private static final LoadedTarget UNSAFE_REPAIR =
      addStartHook(
          directory -> {
            Path temporaryFile = directory.resolve("identity.tmp");
            if (Files.exists(temporaryFile) || Files.exists(directory.resolve("repair"))) {
              createUnsafely(directory, "repair");
            }
            Files.writeString(temporaryFile, "identity");
            syncPath(temporaryFile);
            Files.move(
                temporaryFile, directory.resolve("identity"), StandardCopyOption.ATOMIC_MOVE);
            syncPath(directory);
          });

  @Test
  void aViolationInAProbeBecomesASeedThatReplaysIt() {
    RunExecutor executor =
        createExecutor(
            addStartHook(directory -> createUnsafely(directory, "identity")),
            CONFIG.formatted("second_crashes: false"));
    RunResult result = executeFirstRun(executor);
    assertThat(result.findingId()).startsWith("cannot-restart");
    assertThat(parseSeed(executor, result.seed()).faults()).hasSize(1);
    RunOutcome replay = replaySeed(executor, result.seed());
    assertThat(replay.traceDigest()).isEqualTo(result.traceDigest());
    assertThat(FindingId.compute(replay)).isEqualTo(result.findingId());
  }

  @Test
  void onlyASecondCrashFindsABugInARepair() {
    assertThat(
            executeFirstRun(
                    createExecutor(UNSAFE_REPAIR, CONFIG.formatted("second_crashes: false")))
                .verdict())
        .isEqualTo(Verdict.PASS);
    RunExecutor executor = createExecutor(UNSAFE_REPAIR, CONFIG.formatted("second_crashes: true"));
    RunResult result = executeFirstRun(executor);
    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(parseSeed(executor, result.seed()).faults()).hasSize(2);
    assertThat(replaySeed(executor, result.seed()).traceDigest()).isEqualTo(result.traceDigest());
  }

  @Test
  void reusingRecoveriesChangesNoStateKey() {
    RunResult reusing =
        executeFirstRun(createExecutor(CORRECT, CONFIG.formatted("exact_skips: true")));
    RunResult repeating =
        executeFirstRun(createExecutor(CORRECT, CONFIG.formatted("exact_skips: false")));
    assertThat(reusing.crashPoints().reusedRecoveries()).isPositive();
    assertThat(repeating.crashPoints().reusedRecoveries()).isZero();
    assertThat(reusing.corpusCandidates()).isNotEmpty().isEqualTo(repeating.corpusCandidates());
  }

  @Test
  void aRunWithItsOwnViolationAlsoReportsThatOfAProbe() {
    // The third start of a node fails, which only the script reaches.
    LoadedTarget target =
        addStartHook(
            directory -> {
              createUnsafely(directory, "identity");
              if (Files.exists(directory.resolve("second"))) {
                throw new IllegalStateException("too many starts");
              }
              Files.createFile(
                  directory.resolve(Files.exists(directory.resolve("first")) ? "second" : "first"));
            });
    String restart = "{crash: {nodes: B, kind: process-kill}}, {restart: B}, {wait: 1s}";
    String config =
        "runs: 1\nsearch: {probes: 1000, second_crashes: false}\nsteps: [%1$s, %1$s]"
            .formatted(restart);

    RunExecutor executor = createExecutor(target, config);
    // Probing ends at its first violation, which is the run's own for some orders of the contexts.
    assertThat(
            LongStream.range(0, 20)
                .mapToObj(
                    seed ->
                        executor.executeRun(
                            new RunTask(0, Schedule.createFresh(0, seed), 0), new SearchState()))
                .map(result -> result.findings().toString()))
        .anyMatch(
            findings ->
                findings.contains("too many starts")
                    && findings.contains("identity is incomplete"));
  }
}
