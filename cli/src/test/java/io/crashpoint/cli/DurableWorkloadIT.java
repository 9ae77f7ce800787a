package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.RunOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The example with two stores that is durable by itself, and correct and faulty variants of it. */
class DurableWorkloadIT {
  private static final Path EXAMPLE = Launcher.ROOT.resolve("examples/durable-workload");
  private static final String LOST_FLUSH = "but the library may compact its log through";
  private static final String CRASH_AFTER_SNAPSHOT =
      "{elect: A}, {write: 12}, {catch_up: B}, {snapshot: B}, {wait: 1s}, {crash: B}, {wait: 1s}";
  private static final String CLEAN_STOP =
      "{elect: A}, {write: 12}, {catch_up: B}, {stop: B}, {wait: 1s}, {write: 2}";

  private static final Edit FIX = new Edit("STORE_COUNT - 1", "STORE_COUNT");
  private static final Edit CLOSE_FLUSHES_ONE_STORE = replaceBody("closeState()", "flushStore(0);");

  @TempDir Path directory;

  private record Edit(String original, String replacement) {}

  @ParameterizedTest
  @ValueSource(strings = {"raft", "ratis", "sofajraft"})
  void reportsStoreThatIsNotFlushed(String target) throws IOException {
    assertDivergence(runSteps(target, CRASH_AFTER_SNAPSHOT), LOST_FLUSH);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "ratis", "sofajraft"})
  void passesStoresAtDifferentIndexes(String target) throws IOException {
    String steps = CRASH_AFTER_SNAPSHOT + ", " + CLEAN_STOP;

    assertPass(runSteps(target, steps, FIX, CLOSE_FLUSHES_ONE_STORE));
  }

  @Test
  void reportsStoreThatAppliesCommandTwice() throws IOException {
    Edit noSkip =
        new Edit(
            "if (index > appliedIndexes[store]) {",
            "if (index <= appliedIndexes[store]) { sums[store] += command[1]; } else {");

    assertDivergence(
        runSteps("raft", CLEAN_STOP, FIX, CLOSE_FLUSHES_ONE_STORE, noSkip),
        "after apply, the store \"store-0\"");
  }

  @Test
  void passesOwnSnapshotThatPeerReturnsAfterRollback() throws IOException {
    String steps =
        """
        {elect: A}, {write: 2}, {isolate: [B]}, {write: 40}, {snapshot: A}, {heal: B}, {catch_up: all},
        {elect: B}, {lose_disk: {nodes: A, older_copy: true}}, {wait: 1s}, {catch_up: A}""";

    assertPass(runSteps("raft", steps, FIX));
  }

  /** A's snapshot executor is stalled while it applies commands, and B then needs that snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsCaptureOnlyIfLaterCommandsChangeIt(boolean isCopied) throws IOException {
    Edit capture =
        new Edit(
            "public long computeDigest() {",
            """
            public io.crashpoint.target.workload.CapturedState captureState() {
              long[] capturedSums = sums%s, capturedIndexes = appliedIndexes.clone();
              return output -> {
                for (int store = 0; store < STORE_COUNT; store++) {
                  new DataOutputStream(output).writeLong(capturedSums[store]);
                  new DataOutputStream(output).writeLong(capturedIndexes[store]);
                }
              };
            }
            public long computeDigest() {"""
                .formatted(isCopied ? ".clone()" : ""));
    String steps =
        """
        {elect: A}, {isolate: B}, {write: 40}, {stall_disk: {nodes: A, duration: 50ms, executor: 2}},
        {snapshot: {nodes: A, wait: false}}, {write: 3}, {wait: 1s}, {heal: B}, {catch_up: B}""";

    RunOutcome outcome = runSteps("raft", steps, FIX, capture);

    if (isCopied) {
      assertPass(outcome);
    } else {
      assertDivergence(outcome, "after restore");
    }
  }

  @Test
  void reportsExceptionInClose() throws IOException {
    RunOutcome outcome =
        runSteps(
            "raft",
            CLEAN_STOP,
            FIX,
            replaceBody("closeState()", "throw new IOException(\"close failed\");"));

    assertThat(outcome.violation().rule()).isEqualTo(Rule.NODE_FAILED);
    assertThat(outcome.violation().message()).contains("close failed");
  }

  /** The peer's snapshot flushes as a side effect, as a RocksDB checkpoint does. */
  @Test
  void sweepReportsFlushThatOnlySnapshotForPeerPerforms() throws IOException {
    Launcher.Result result =
        runSweep(
            "follower",
            "{elect: A}, {write: 2}, {catch_up: B}, {snapshot: B}",
            replaceBody(
                "writeSnapshot(OutputStream output)",
                "flushStore(1); writeStore(0, output); writeStore(1, output);"));

    assertThat(result.assertStatus(1).output()).contains("workload state behind its flush");
  }

  @Test
  void sweepPassesRestoreThatDiscardsFlushedStateFirst() throws IOException {
    Edit discard =
        new Edit(
            "InputStream input) throws IOException {\n    for (",
            "InputStream input) throws IOException { Files.deleteIfExists(directory.resolve(\"store-1\")); for (");

    runSweep(
            "install",
            """
            {elect: A}, {write: 2}, {catch_up: B}, {snapshot: B}, {isolate: B}, {write: 40},
            {snapshot: A}, {heal: B}, {catch_up: B}""",
            FIX,
            discard)
        .assertStatus(0);
  }

  private static void assertPass(RunOutcome outcome) {
    assertThat(outcome.verdict())
        .as("%s %s", outcome.violation(), outcome.message())
        .isEqualTo(Verdict.PASS);
  }

  private static void assertDivergence(RunOutcome outcome, String expectedText) {
    assertThat(outcome.violation()).as(outcome.message()).isNotNull();
    assertThat(outcome.violation().rule()).isEqualTo(Rule.WRONG_WORKLOAD_STATE);
    assertThat(outcome.violation().message()).contains(expectedText);
  }

  /** Gives the method with {@code signature} a new body, and the original body another name. */
  private static Edit replaceBody(String signature, String body) {
    return new Edit(
        signature, signature + " throws IOException { " + body + " } void original_" + signature);
  }

  private RunOutcome runSteps(String target, String steps, Edit... edits) throws IOException {
    try (Build build = ScriptRuns.loadBuild(buildTarget(target, edits).toString())) {
      return ScriptRuns.runScript(build, "scenario_seed: 1, " + formatScript(steps));
    }
  }

  private Launcher.Result runSweep(String phase, String steps, Edit... edits) throws IOException {
    Files.writeString(
        directory.resolve("sweep.yaml"),
        "{version: 1, sweep: {nodes: B, phase: %s}, runs: 10000, disk: {model: process}, %s}"
            .formatted(phase, formatScript(steps)));
    return new Launcher(directory)
        .runCommand(
            "check",
            "sweep.yaml",
            "--target",
            buildTarget("raft", edits),
            "--fail-fast",
            "--threads",
            2);
  }

  /** Only a step takes a snapshot. */
  private static String formatScript(String steps) {
    return "cluster: {voters: 3}, snapshot: {bytes: 1KB, interval: 0}, steps: [" + steps + "]";
  }

  private Path buildTarget(String target, Edit... edits) throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.runProcess(List.of("cp", "-RL", EXAMPLE.toString(), "example")).assertStatus(0);
    Path sourceFile = directory.resolve("example/src/com/example/counters/Counters.java");
    String source = Files.readString(sourceFile);
    for (Edit edit : edits) {
      assertThat(source).containsOnlyOnce(edit.original());
      source = source.replace(edit.original(), edit.replacement());
    }
    Files.writeString(sourceFile, source);
    String home = "CRASHPOINT_HOME=" + Launcher.ROOT;
    launcher.runProcess(List.of("env", home, "example/build", target, "target")).assertStatus(0);
    return directory.resolve("target");
  }
}
