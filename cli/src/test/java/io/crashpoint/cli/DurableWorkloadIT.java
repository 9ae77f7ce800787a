package io.crashpoint.cli;

import static io.crashpoint.cli.WorkloadExample.Edit.replaceBody;
import static io.crashpoint.cli.WorkloadExample.assertPass;
import static io.crashpoint.cli.WorkloadExample.formatScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.cli.WorkloadExample.Edit;
import io.crashpoint.disk.Loss;
import io.crashpoint.model.Rule;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.Prober;
import io.crashpoint.triage.probe.RunPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The example with two stores that is durable by itself, and correct and faulty variants of it. */
@Tag("long")
class DurableWorkloadIT {
  private static final WorkloadExample EXAMPLE =
      new WorkloadExample("durable-workload", "counters/Counters.java");
  private static final String LOST_FLUSH = "but the library may compact its log through";
  private static final String CRASH_AFTER_SNAPSHOT =
      "{elect: A}, {write: 12}, {catch_up: B}, {snapshot: B}, {wait: 1s}, {crash: B}, {wait: 1s}";
  private static final String CLEAN_STOP =
      "{elect: A}, {write: 12}, {catch_up: B}, {stop: B}, {wait: 1s}, {write: 2}";

  private static final Edit FIX = new Edit("STORE_COUNT - 1", "STORE_COUNT");
  private static final Edit CLOSE_FLUSHES_ONE_STORE = replaceBody("closeState()", "flushStore(0);");

  @TempDir Path directory;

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

  /** A chunk boundary separates the header's hash from the payload, and both come from any peer. */
  @Test
  void passesSnapshotThatIsDownloadedFromSeveralNodes() throws IOException {
    String script =
        """
        cluster: {voters: 5, spares: 0}, snapshot: {bytes: 1KB, chunk_bytes: 80, interval: 25},
        library: {snapshots_from_followers: true},
        steps: [{write: 2}, {isolate: E}, {write: 60}, {wait: 1s}, {heal: E}, {catch_up: E}]
        """;

    assertPass(EXAMPLE.runScript(directory, "microraft", script, FIX));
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

  /** The state flushes by itself before its tenth command, and the snapshot follows the 15th. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ratisKeepsLogAfterFlushedPrefix(boolean isIndexTrue) throws IOException {
    Edit prefix =
        new Edit(
            "public long computeDigest() {",
            """
            public long flushPrefix() { return %s; }
            public long computeDigest() {"""
                .formatted(isIndexTrue ? "flushedIndex" : "getAppliedIndex()"));
    Edit backgroundFlush =
        new Edit(
            "public void applyCommand(long index, byte[] command) {",
            """
            public void applyCommand(long index, byte[] command) throws IOException {
              if (++commandCount % 10 == 0) { flushState(); flushedIndex = getAppliedIndex(); }""");
    Edit fields =
        new Edit(
            "private final Path directory;", "Path directory; long flushedIndex, commandCount;");
    Edit noFullFlush =
        new Edit(
            "public void flushState() throws IOException {",
            "public void flushState() throws IOException { if (commandCount == 15) { throw new IOException(\"full flush\"); }");
    String steps =
        """
        {elect: A}, {isolate: C}, {write: 15}, {catch_up: B}, {snapshot: [A, B]}, {wait: 1s},
        {crash: {nodes: B, kind: process-kill}}, {wait: 1s}, {write: 2}, {heal: C}, {catch_up: all}""";

    RunOutcome outcome =
        runSteps("ratis", steps, FIX, prefix, backgroundFlush, fields, noFullFlush);

    if (isIndexTrue) {
      assertPass(outcome);
      assertThat(outcome.statistics().getSavedSnapshotCount()).isPositive();
    } else {
      assertDivergence(outcome, LOST_FLUSH);
    }
  }

  /** The transfer takes far longer than the timeout that the settings alone would give. */
  @Test
  void passesSnapshotFarAboveItsPaddedSize() throws IOException {
    Edit write =
        new Edit(
            "writeSnapshot(OutputStream output) throws IOException {",
            "writeSnapshot(OutputStream output) throws IOException { output.write(new byte[6 << 20]);");
    Edit read =
        new Edit(
            "long index, InputStream input) throws IOException {",
            "long index, InputStream input) throws IOException { input.skipNBytes(6 << 20);");
    String steps = "{elect: A}, {isolate: B}, {write: 40}, {snapshot: [A, C]}, {wait: 1s}";

    RunOutcome outcome =
        EXAMPLE.runScript(
            directory,
            "raft",
            "network: {bandwidth: 50KB}, " + formatScript(steps),
            FIX,
            write,
            read);

    assertPass(outcome);
    assertThat(outcome.statistics().getInstallCount()).isPositive();
  }

  /** No node crashes in the run, so only the probes open a state that was flushed. */
  @ParameterizedTest
  @ValueSource(strings = {"correct", "not flushed", "wrong content"})
  void probeJudgesWorkloadState(String variant) throws IOException {
    Edit[] edits =
        switch (variant) {
          case "correct" -> new Edit[] {FIX};
          case "not flushed" -> new Edit[0];
          default ->
              new Edit[] {FIX, new Edit("data.writeLong(sums[store])", "data.writeLong(-1)")};
        };
    String script = formatScript("{elect: A}, {write: 12}, {snapshot: A}, {wait: 1s}, {write: 2}");
    List<CapturedCrashPoint> points = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            if (point.address().node() == 0) {
              points.add(CapturedCrashPoint.capturePoint(point, new RunPosition(0, 0)));
            }
          }
        };
    try (Build build =
        ScriptRuns.loadBuild(EXAMPLE.buildTarget(directory, "raft", edits).toString())) {
      Scenario scenario = build.createScenario(ConfigReader.parse("s.yaml", "{" + script + "}"));
      assertPass(Simulation.runScenario(build.target(), scenario, listener));
      Prober prober = new Prober(scenario, true, false);
      FaultEffect kill = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);

      List<String> findingIds =
          points.stream().map(point -> prober.probeCrash(point, kill).findingId()).toList();

      assertThat(findingIds.stream().anyMatch(id -> id.startsWith("wrong-workload-state")))
          .isEqualTo(!variant.equals("correct"));
    }
  }

  private static void assertDivergence(RunOutcome outcome, String expectedText) {
    WorkloadExample.assertViolation(outcome, Rule.WRONG_WORKLOAD_STATE, expectedText);
  }

  private RunOutcome runSteps(String target, String steps, Edit... edits) throws IOException {
    return EXAMPLE.runScript(directory, target, formatScript(steps), edits);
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
            EXAMPLE.buildTarget(directory, "raft", edits),
            "--fail-fast",
            "--threads",
            2);
  }
}
