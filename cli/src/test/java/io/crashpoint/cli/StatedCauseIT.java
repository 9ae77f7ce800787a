package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A report states what its run needs, and nothing that the run contradicts. */
@Tag("long")
class StatedCauseIT {
  @TempDir Path directory;

  @Test
  void aMissingSyncInARestoreNeedsAPowerLoss() throws IOException {
    String output =
        replayScript(
            "snapshot-published-unsynced",
            "disk: {model: linux}\nsteps: [{write: 5}, back_up, restore, settle]");

    assertThat(output)
        .contains("disk model  linux", "in or right after a backup or restore tool")
        .doesNotContain("none is needed");
  }

  @Test
  void aRunWithShortReadsDoesNotClaimEveryFileSystem() throws IOException {
    Path finding =
        Launcher.ROOT.resolve("examples/findings/sofajraft-s26-short-read-ends-snapshot.yaml");

    String output = new Launcher(directory).runCommand("replay", finding).assertStatus(1).output();

    assertThat(output)
        .contains("short reads, as on a network file system")
        .doesNotContain("any file system");
  }

  @Test
  void anExplanationOnASavedBuildKeepsTheTargetAndShowsTheRecoveredState() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher
        .runCommand(
            "check",
            Launcher.DECIDING_CASE,
            "--library",
            Launcher.buildMutant("snapshot-and-voters-saved-separately"),
            "--fail-fast",
            "--output",
            "out")
        .assertStatus(1);
    JsonNode summary = launcher.readSummary("out");

    launcher
        .runCommand(
            "explain",
            "out/findings/" + summary.at("/findings/0/id").asText() + ".yaml",
            "--target",
            "out/builds/" + summary.get("build").asText(),
            "--time-limit",
            "30s",
            "--output",
            "explained")
        .assertStatus(0);

    assertThat(directory.resolve("explained/finding.yaml")).content().contains("\ntarget: raft\n");
    assertThat(directory.resolve("explained/explanation.html"))
        .content()
        .doesNotContain("voters none");
  }

  private String replayScript(String mutant, String script) throws IOException {
    Launcher launcher = new Launcher(directory);
    return launcher
        .runCommand(
            "replay",
            launcher.writeFile("script.yaml", script),
            "--library",
            Launcher.buildMutant(mutant))
        .assertStatus(1)
        .output();
  }

  @Test
  void aLongRunNamesItsRuleBeforeItsCauseIsSought() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(
        "script.yaml",
        "clock: {election_timeout: 100ms, heartbeat_interval: 10ms}\ndisk: {latency: 5ms}\nsteps: [{wait: 1h}%s]"
            .formatted(
                ", {write: 3}, {crash: {nodes: all, kind: power-loss, loss: all}}, {restart: all}"
                    .repeat(8)));

    // Both streams share one file descriptor, so their lines keep the order of the writes.
    Launcher.Result result =
        launcher.runProcess(
            List.of(
                "bash",
                "-c",
                "\"$0\" replay script.yaml --library \"$1\" 2>&1",
                Launcher.ROOT.resolve("cli/src/main/bin/crashpoint").toString(),
                Launcher.buildMutant("ack-before-log-sync").toString()));

    assertThat(result.assertStatus(1).output())
        .containsSubsequence(
            "note: the run breaks durable-entry-lost; replaying it to find the cause",
            "violation[durable-entry-lost]");
  }

  @Test
  void aFailedSyncIsNoMissingSync() throws IOException {
    String output =
        replayScript(
            "torn-tail-treated-as-fatal",
            """
            scenario_seed: 145367563311273
            disk: {model: process}
            steps: [settle]
            addressed_faults:
              - {node: A, phase: follower, role: log/N.log, call: data-sync, occurrence: 1, kind: eio}
            """);

    assertThat(output)
        .contains("right after the failed data-sync of log/N.log")
        .doesNotContain("unsynced-write");
  }
}
