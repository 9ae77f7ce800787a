package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class ExitStatusIT {
  private static final String NO_CRASHES = "runs: 4\nstrategy: random\nsteps: [{write: 1}]\n";

  private static final String NO_FAULTS =
      "faults: {crashes: 0, io_errors: 0, lost_disk_percent: 0, disk_rollback_percent: 0, random_steps: 0, installs: 0, voter_changes: 0, partitions: 0, leader_changes: 0,"
          + " clean_stops: 0, reconfigurations: 0, rejoin_percent: 0, state_machine_errors: 0, resource_limits: 0, cycle_percent: 0}";

  @TempDir Path directory;

  /** An undefined variable of a CI job is empty. The command ends before it connects. */
  @ParameterizedTest
  @ValueSource(strings = {"missing/ledger.zip", "."})
  void aBackupNeedsAFileInAnExistingDirectoryAndNoCertificate(String file) throws IOException {
    Launcher launcher =
        new Launcher(
            directory, Map.of("CRASHPOINT_TOKEN", "0".repeat(64), "CRASHPOINT_CERTIFICATE", ""));
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String url = "https://localhost:" + socket.getLocalPort();

      assertThat(
              launcher
                  .runCommand("fleet", "backup", file, "--coordinator", url)
                  .assertStatus(2)
                  .errors())
          .contains("expected a file in an existing directory");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "frobnicate | Unmatched argument",
        "check missing.yaml | missing.yaml: no such file",
        "check empty | empty: expected a YAML file, but found a directory",
        "check typo.yaml | typo.yaml:2: cluster.votres: unknown key",
        "check canary.yaml | require.canary: none of",
        "check empty.yaml | saved_findings: the directory empty holds no finding file",
        "check stray.yaml | stray/notes.txt: expected a finding file",
        "check setting.yaml | setting/finding.yaml: ",
        "check --runs 0 | --runs: expected an integer from 1",
        "check --time-limit soon | --time-limit: expected a duration",
        "check --target paxos | unknown target",
        "check --library typo.yaml | not a readable jar",
        "check --baseline nowhere | --baseline: expected the output directory of a finished campaign",
        "check --output typo.yaml | is not a writable directory",
        "replay s1AAAA | seed",
        "replay canary.yaml | holds a campaign, not one scenario"
      })
  void badInputIsRefusedBeforeAnyOutput(String arguments, String message) throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile("typo.yaml", "runs: 5\ncluster: {votres: 3}");
    launcher.writeFile("canary.yaml", "require: {canary: no-such-mutant}");
    for (String name : List.of("empty", "stray", "setting")) {
      launcher.writeFile(name + ".yaml", "saved_findings: " + name);
      launcher.writeFile(name + "/.gitkeep", "");
      launcher.writeFile(name + "/README.md", "# Fixed bugs");
    }
    launcher.writeFile("stray/notes.txt", "runs: 5");
    launcher.writeFile(
        "setting/finding.yaml", "finding: {id: any}\nsteps: [settle]\nlibrary: {pre_vot: true}");

    assertThat(launcher.runCommand((Object[]) arguments.split(" ")).assertStatus(2).errors())
        .contains(message)
        .doesNotContain("\tat ");
    assertThat(directory.resolve("crashpoint-output")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{canary: ack-before-log-sync} | canary: ack-before-log-sync was not caught",
        "{situations: [power-loss]} | situations: power-loss was reached in 0 runs instead of 1",
        "{supported_situations: [lost-disk]} | situations: lost-disk was reached in 0 runs instead of 1",
        "{full_size: 50%} | full size: 0 full-size runs, 2 required"
      })
  void unmetRequirementMakesTheCampaignIncomplete(String requirement, String message)
      throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config = launcher.writeFile("weak.yaml", NO_CRASHES + "require: " + requirement);

    assertThat(launcher.runCommand("check", config, "--output", "out").assertStatus(3).output())
        .contains(message);
    assertThat(launcher.readSummary("out").get("verdict").asText()).isEqualTo("inconclusive");
    assertThat(directory.resolve("out/junit.xml")).content().contains("errors=\"1\"");
  }

  @ParameterizedTest
  @CsvSource({"situations, 3", "supported_situations, 0"})
  void undeclaredCapabilityExemptsOnlyASupportedGoal(String key, int expectedStatus)
      throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "script.yaml",
            "target: microraft\nstrategy: random\nruns: 1\nsteps: [{elect: A}, {write: 3}, settle]\nrequire: {%s: [disk-rollback]}"
                .formatted(key));

    launcher.runCommand("check", config, "--output", "out").assertStatus(expectedStatus);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "strategy: random;steps: [settle] | 3",
        "strategy: random;steps: [{elect: A}, {wait: 1s}] | 3",
        "strategy: random;traffic: {operations: 0};" + NO_FAULTS + " | 3",
        "strategy: random;" + NO_FAULTS + " | 0",
        "traffic: {operations: 0};" + NO_FAULTS + " | 0",
        "strategy: random;steps: [{crash: A}] | 0",
        "strategy: random;steps: [{elect: A}, {isolate: A}, {wait: 1s}] | 0"
      })
  void campaignWithoutACrashOrAWorkloadIsIncomplete(String lines, int expectedStatus)
      throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config = launcher.writeFile("config.yaml", lines.replace(';', '\n'));

    String output =
        launcher.runCommand("check", config, "--runs", 4).assertStatus(expectedStatus).output();

    assertThat(output.contains("workload: no crash point was tested"))
        .isEqualTo(expectedStatus == 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lost.yam", "lost.YAML", "lost.yaml.txt", "2026/storage/lost.yaml"})
  void everyFileBelowTheSavedFindingsDirectoryIsRerun(String name) throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(
        "saved/" + name,
        """
        finding: {id: lost}
        steps: [{elect: A}, {write: 4}]
        addressed_faults: [{node: B, phase: follower, role: log/N.log, call: data-sync, occurrence: 2}]
        """);
    Path config = launcher.writeFile("gate.yaml", NO_CRASHES + "saved_findings: saved");

    launcher
        .runCommand("check", config, "--library", Launcher.buildMutant("ack-before-log-sync"))
        .assertStatus(1);
  }

  @Test
  void nonAsciiPathsWorkInAnAsciiLocale() throws IOException {
    Launcher launcher = new Launcher(directory);
    // The shell spells the name, because this JVM may itself run in an ASCII locale.
    String script =
        """
        name=$(printf 'pr\\303\\274fung')
        trap 'rm -r "$name"' EXIT
        mkdir "$name" && cp config.yaml "$name/$name.yaml"
        LC_ALL=C "$0" check "$name/$name.yaml" --output "$name/out" && test -e "$name/out/summary.json"
        """;
    launcher.writeFile("config.yaml", NO_CRASHES);
    String command = Launcher.ROOT.resolve("cli/src/main/bin/crashpoint").toString();

    assertThat(launcher.runProcess(List.of("bash", "-c", script, command)).assertStatus(0).output())
        .contains("prüfung/out/report.html");
  }

  @Test
  void metRequirementsPass() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "strong.yaml",
            "runs: 16\nrequire: {canary: ack-before-log-sync, situations: [power-loss]}");

    assertThat(launcher.runCommand("check", config).assertStatus(0).output())
        .contains("ack-before-log-sync was caught", "gave the same trace");
  }

  @Test
  void violationInAnIncludedFileFailsTheCheck() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config = launcher.writeFile("gate/gate.yaml", NO_CRASHES + "include: case.yaml");
    Files.copy(Launcher.DECIDING_CASE, config.resolveSibling("case.yaml"));

    launcher
        .runCommand(
            "check",
            config,
            "--library",
            Launcher.buildMutant("install-ignores-snapshot-voters"),
            "--fail-fast",
            "--output",
            "out")
        .assertStatus(1);
    assertThat(launcher.readSummary("out").at("/runs/violated").asLong()).isZero();
  }

  @Test
  void timeLimitBeforeTheRunCountIsNotAPass() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher
        .runCommand(
            "check",
            "--runs",
            1_000_000,
            "--time-limit",
            "200ms",
            "--threads",
            1,
            "--output",
            "out")
        .assertStatus(3);

    assertThat(launcher.readSummary("out").at("/runs/skipped").asLong()).isPositive();
  }

  @Test
  void earlierReportsAreMovedAndForeignFilesAreKept() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path notes = launcher.writeFile("out/findings/notes.yaml", "mine");
    launcher.writeFile("out/report.html", "mine too");
    launcher
        .runCommand(
            "check",
            "--library",
            Launcher.buildMutant("ack-before-log-sync"),
            "--fail-fast",
            "--output",
            "out")
        .assertStatus(1);
    String fileName = launcher.readSummary("out").at("/findings/0/id").asText() + ".yaml";

    launcher
        .runCommand(
            "check",
            launcher.writeFile("idle.yaml", NO_CRASHES),
            "--baseline",
            "out",
            "--output",
            "out")
        .assertStatus(0);

    assertThat(launcher.readSummary("out").at("/earlier_findings/0/status").asText())
        .isEqualTo("fixed");
    assertThat(notes.getParent().toFile().list()).containsExactly("notes.yaml");
    assertThat(directory.resolve("out/previous/findings/" + fileName)).exists();
    try (Stream<Path> files = Files.walk(directory.resolve("out"))) {
      assertThat(
              files.filter(
                  file -> file.getParent().getFileName().toString().startsWith("replaced-")))
          .singleElement()
          .satisfies(file -> assertThat(file).hasContent("mine too"));
    }
  }

  @Test
  void campaignWithoutAnyInstallIsIncomplete() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "config.yaml",
            "strategy: random\ncluster: {voters: 3}\nlibrary: {retained_entries: 100000}\nfaults: {installs: 1, crashes: 0, io_errors: 0, random_steps: 0, voter_changes: 0, restore_percent: 0}");

    assertThat(launcher.runCommand("check", config, "--runs", 200).assertStatus(3).output())
        .contains("no run reached install", "set faults.installs to 0");
  }
}
