package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The end of a run detects a voter that counts in no quorum after it lost its disk. */
@Tag("long")
class LivenessCheckIT {
  private static final int RUN_COUNT = 6;
  private static final String CONFIG =
      """
      runs: %d
      strategy: random
      cluster: {voters: 5}
      disk: {latency: 10ms}
      library: {segment_bytes: 128}
      steps: [{elect: A}, {write: 3}, {lose_disk: B}, {wait: 1s}, %s]
      """;

  @TempDir Path directory;

  @Test
  void aCallThatOutlastsTheBoundIsNoStall() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "config.yaml",
"""
runs: 2
steps:
  - {write: 1}
  - {crash: {nodes: B, kind: slow-call, downtime: 3m, at_call: 1}}
  - {crash: {nodes: C, kind: slow-call, downtime: 3m, at_call: 1}}
  - {write: {count: 1, optional: true}}
""");

    launcher.runCommand("check", config, "--output", "good").assertStatus(0);

    JsonNode firstRun =
        new ObjectMapper()
            .readTree(Files.readAllLines(directory.resolve("good/runs.ndjson")).get(0));
    // Three minutes hold 3,600 heartbeats.
    assertThat(firstRun.get("event_count").asInt()).isGreaterThan(3_600);
  }

  @Test
  void theBoundAllowsForAReconfiguredChunkSize() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            snapshot: {bytes: 1MB, chunk_bytes: 1MB}
            network: {delay: 10ms, bandwidth: 100KB}
            library: {retained_entries: 0, segment_bytes: 256}
            steps:
              - reconfigure: {nodes: all, setting: snapshot.chunk_bytes, value: 64}
              - stop: all
              - elect: A
              - isolate: B
              - write: 20
              - snapshot: [A, C]
            """);

    launcher.runCommand("replay", script).assertStatus(0);
  }

  @Test
  void theBoundAllowsForOneRoundTripAnEntry() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            network: {delay: 20ms}
            clock: {election_timeout: 200ms, heartbeat_interval: 50ms}
            snapshot: {interval: 0}
            traffic: {read_percent: 0, keys: 4}
            library: {max_batch_entries: 1, pipeline_depth: 1}
            steps: [{elect: A}, {isolate: B}, {write: 4000}]
            """);

    launcher.runCommand("replay", script).assertStatus(0);
  }

  @Test
  void aMessageStormIsAStallAndNotInconclusive() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            library: {retained_entries: 0, segment_bytes: 128}
            steps:
              - [{elect: A}, {isolate: B}, {write: 20}, {snapshot: A}, {heal: B}, {catch_up: B}]
              - lose_disk: B
            """);
    Path mutant = Launcher.buildMutant("public-reports/raft-1/snapshot-not-resent-after-disk-loss");

    launcher.runCommand("replay", script).assertStatus(0);
    assertThat(launcher.runCommand("replay", script, "--library", mutant).assertStatus(1).output())
        .contains("no-progress");
  }

  @Test
  void transferFinishesIfEachChunkTakesSeveralHeartbeats() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "config.yaml",
"""
runs: 6
strategy: random
snapshot: {bytes: 80KB, chunk_bytes: 4KiB}
network: {bandwidth: [30KB, 24KB]}
steps: [{elect: A}, {write: 2}, {isolate: B}, {write: 10}, {snapshot: [A, C]}, settle_under_load]
""");

    launcher.runCommand("check", config, "--output", "good").assertStatus(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{crash: {nodes: B, kind: slow-call, downtime: 1s, at_call: 1}}, {write: 3}",
        "{crash: {nodes: B, kind: short-write, at_call: 1}}, {write: 3}",
        "{burst: {count: 300, nodes: leader}}"
      })
  void noEarlierFaultOrBacklogHidesTheStall(String lastSteps) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config = launcher.writeFile("config.yaml", CONFIG.formatted(RUN_COUNT, lastSteps));
    Path mutant = Launcher.buildMutant("../cli/src/test/resources/catch-up-never-ends");

    launcher.runCommand("check", config, "--output", "good").assertStatus(0);
    launcher.runCommand("check", config, "--output", "bad", "--library", mutant).assertStatus(1);

    JsonNode summary = launcher.readSummary("bad");
    assertThat(summary.at("/runs/violated").asInt()).isEqualTo(RUN_COUNT);
    assertThat(summary.at("/findings/0/rule").asText()).isEqualTo("no-progress");
  }

  @Test
  void sweepRecoversANodeThatCrashesAtTheEndOfSettle() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "config.yaml",
            """
            sweep: {nodes: B, phase: follower}
            disk: {model: portable}
            steps:
              - elect: A
              - write: 3
              - stall_disk: {nodes: B, duration: 100ms, executor: 2}
              - snapshot: {nodes: B, wait: false}
            """);
    Path mutant = Launcher.buildMutant("snapshot-published-unsynced");

    launcher.runCommand("check", config, "--output", "good").assertStatus(0);
    launcher
        .runCommand("check", config, "--output", "bad", "--library", mutant, "--fail-fast")
        .assertStatus(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{stall_disk: {nodes: B, duration: 40s, executor: 2}}, start_cycle, {write: 1}",
        "start_cycle, {stall_disk: {nodes: B, duration: 500ms, executor: 2}}"
      })
  void diskStallInACycleIsNoLeak(String steps) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            snapshot: {interval: 5}
            steps: [{elect: A}, {write: 2}, %s, {repeat_cycle: {count: 3, compact: false}}]
            """
                .formatted(steps));

    launcher.runCommand("replay", script).assertStatus(0);
  }
}
