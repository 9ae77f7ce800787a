package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LifecycleIT {
  private static final Path SCENARIOS = Launcher.ROOT.resolve("mutants/scenarios");

  @TempDir Path directory;

  @Test
  void scriptedOperationsCompleteAndReachTheirGoals() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(
        "scripts.yaml",
        """
        runs: 40
        strategy: random
        require: {situations: [clean-stop, upgrade, mixed-builds, fault-cycle, voters-changed]}
        profiles:
          - name: rolling-upgrade
            cluster: {upgrade_from: 1}
            steps: [{elect: A}, {write: 3}, {upgrade: all}, {stop: B}, {write: 3}, {catch_up: B},
                    {call_in_recovery: {nodes: A, count: 5}}, {stop: A}, {write: 3}, {catch_up: all}]
          - name: changed-settings
            steps: [{elect: A}, {reconfigure: {nodes: B, setting: Segment-Bytes, value: 1KiB}},
                    start_cycle, {stop: B}, {write: 2}, {repeat_cycle: 3}]
          - name: leader-removed
            steps: [{write: 1}, {change_voters: {to: [A, B, C, D], without: leader}}, {write: 1}]
          - name: random-faults
            steps: [{random_faults: 3}, {write: 20}]
        """);

    launcher.runCommand("check", "scripts.yaml", "--upgrade-from", findLibrary()).assertStatus(0);
  }

  @Test
  void nodeOnAFullDiskStartsInTheSpaceOfItsSupersededSnapshot() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(
        "full.yaml",
        """
        runs: 1
        scenario_seed: 1
        snapshot: {bytes: 20KB}
        steps: [{elect: A}, {write: 2}, {catch_up: B}, {snapshot: B}, {write: 2}, {catch_up: B},
                {snapshot: B}, {wait: 100ms}, {limit_disk: {nodes: B, duration: 1h}}, {restart: B},
                {write: 2}, {catch_up: B}]
        addressed_faults:
          - {node: B, phase: follower, role: snapshot/N.snapshot, call: delete, downtime: 1h}
        """);

    launcher.runCommand("replay", "full.yaml").assertStatus(0);
  }

  @Test
  void upgradeFindingReplaysOnlyWithItsEarlierBuild() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("previous-format-rejected-after-upgrade");
    launcher
        .runCommand(
            "check",
            "--runs",
            30,
            "--fail-fast",
            "--output",
            "out",
            "--library",
            mutant,
            "--upgrade-from",
            findLibrary())
        .assertStatus(1);
    String id = launcher.readSummary("out").at("/findings/0/id").asText();
    String finding = "out/findings/" + id + ".yaml";

    Launcher.Result refused = launcher.runCommand("replay", finding, "--library", mutant);

    assertThat(id).startsWith("cannot-restart");
    assertThat(refused.status()).isEqualTo(2);
    assertThat(refused.errors()).contains("--upgrade-from names 0 earlier builds");
    launcher
        .runCommand("replay", finding, "--library", mutant, "--upgrade-from", findLibrary())
        .assertStatus(1);
  }

  @Test
  void unboundedLeftoversAreALeakAndBoundedOnesAreNot() {
    Launcher launcher = new Launcher(directory);
    Path scenario = SCENARIOS.resolve("partial-snapshots-never-deleted.yaml");

    Launcher.Result leaking =
        launcher.runCommand(
            "replay",
            scenario,
            "--library",
            Launcher.buildMutant("partial-snapshots-never-deleted"));

    assertThat(leaking.output()).contains("violation[resource-leak]");
    launcher
        .runCommand(
            "replay",
            scenario,
            "--library",
            Launcher.buildMutant("legal/bounded-partial-snapshots"))
        .assertStatus(0);
  }

  static Path findLibrary() throws IOException {
    try (Stream<Path> jars = Files.list(Launcher.ROOT.resolve("build/targets/raft/library"))) {
      return jars.findFirst().orElseThrow();
    }
  }

  @Test
  void damageThatATruncationMakesTheLastRecordIsNoViolation() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(
        "damage.yaml",
        """
        scenario_seed: 2
        cluster: {voters: 3}
        traffic: {clients: 1, read_percent: 0, delete_percent: 0, value_bytes: 5KB}
        disk: {model: corrupt}
        library: {segment_bytes: 65536}
        steps:
          - elect: A
          - write: 1
          - block: {from: [B, C], to: A}
          - burst: {count: 1, nodes: A}
          - wait: 20ms
          - isolate: A
          - burst: {count: 1, nodes: A}
          - wait: 20ms
          - damage_disk: A
          - elect: B
          - heal: all
          - catch_up: A
          - settle
        addressed_faults:
          - {node: A, phase: follower, role: "log/N.log", call: data-sync, kind: process-kill}
        """);

    launcher.runCommand("replay", "damage.yaml").assertStatus(0);
  }
}
