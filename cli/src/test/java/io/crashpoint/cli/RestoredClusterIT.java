package io.crashpoint.cli;

import static io.crashpoint.cli.ScriptRuns.runScript;
import static io.crashpoint.cli.WorkloadExample.assertPass;
import static io.crashpoint.cli.WorkloadExample.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Rule;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tool is a process of its own, and a restored cluster owes what its restore wrote. */
class RestoredClusterIT {
  private static final String INTERRUPTED_BACKUP =
      "steps: [{write: 5}, back_up, {interrupt_tool: {kind: process-kill, at_call: 3}}, back_up]";

  @TempDir Path directory;

  @Test
  void repeatedToolDrawsAnotherUuid() {
    assertPass(
        runScript(
            "steps: [{write: 5}, {interrupt_tool: {kind: process-kill, at_call: 2}}, back_up, restore]",
            Launcher.buildMutant("legal/backup-has-random-temporary-name")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{roll_back_disk: A}", "{lose_disk: {nodes: A, older_copy: true}}"})
  void acceptsCopyOfRestoredDiskBeforeAnyRecovery(String step) throws IOException {
    String script =
        "steps: [{write: 5}, export, restore, {pause: {nodes: [B, C], duration: 1s}}, "
            + step
            + "]";
    assertPass(runScript(script));
    try (Build build = loadMessagesLevel()) {
      assertPass(runScript(build, script));
    }
  }

  @Test
  void reportsBackupWithoutRestoredWrites() {
    String script =
        "steps: [{write: 10}, {snapshot: all}, {write: 10}, export, restore, {back_up: leader}, restore]";
    Path mutant = Launcher.buildMutant("check-examples/idle-leader-backs-up-old-snapshot");
    assertPass(runScript(script));
    assertViolation(runScript(script, mutant), Rule.WRONG_RESTORE, "includes its command");
  }

  @Test
  void reportsDiscardedRestoredLogBelowLogLevel() throws IOException {
    Path mutant = Launcher.buildMutant("check-examples/first-start-discards-restored-log");
    try (Build build = loadMessagesLevel(mutant)) {
      assertViolation(
          runScript(build, "steps: [{write: 20}, export, restore, {write: 1}]"),
          Rule.SAVED_ENTRY_LOST,
          "without the write");
    }
  }

  @Test
  void reportsDeletedBackupAlthoughTheRestoreReturns() {
    Path mutant =
        Launcher.buildMutant(
            "check-examples/backup-deletes-previous-first",
            "check-examples/missing-backup-restores-empty-cluster");

    assertViolation(
        runScript(INTERRUPTED_BACKUP, mutant), Rule.BACKUP_LOST, "destroyed the previous one");
  }

  @Test
  void reportsEmptiedBackupAlthoughTheRestoreReturns() {
    Path mutant = Launcher.buildMutant("check-examples/empty-backup-restores-empty-cluster");

    assertViolation(
        runScript(INTERRUPTED_BACKUP, mutant), Rule.BACKUP_LOST, "destroyed the previous one");
  }

  @Test
  void acceptsCompleteNewBackupOfAnInterruptedTool() {
    for (int call = 1; call <= 6; call++) {
      assertPass(
          runScript(
              "steps: [{write: 5}, back_up, {write: 5}, {interrupt_tool: {kind: process-kill, at_call: %s, optional: true}}, back_up]"
                  .formatted(call)));
    }
  }

  @Test
  void reportsExportThatCreatesAFile() {
    assertViolation(
        runScript(
            "steps: [{write: 5}, export]",
            Launcher.buildMutant("check-examples/export-creates-marker-file")),
        Rule.BACKUP_TOOL_FAILED,
        "by a create");
  }

  @Test
  void exportMayCreateAFileThatItLocks() {
    assertPass(
        runScript(
            "steps: [{write: 5}, export, restore]",
            Launcher.buildMutant("check-examples/export-locks-its-own-file")));
  }

  @Test
  void restoredNodeStartsAfterItsTool() {
    assertPass(
        runScript(
            "steps: [{write: 5}, back_up, restore, {write: 5}, export, restore]",
            Launcher.buildMutant("check-examples/refuses-backward-clock")));
  }

  @Test
  void fileNameOfABackupHidesNoViolation() {
    assertViolation(
        runScript(
            "steps: [{write_sized: {bytes: 600KB, count: 4}}, {write: 5}, export, restore]",
            Launcher.buildMutant(
                "check-examples/restore-writes-one-batch",
                "check-examples/restore-reads-file-name")),
        Rule.CANNOT_RESTART,
        "before the saved commit index");
  }

  @Test
  void fileOfABackupPathIsAnErrorAndNoViolation() {
    Path library = Launcher.buildMutant("check-examples/restore-opens-backup-as-file");

    assertThatThrownBy(() -> runScript("steps: [{write: 5}, back_up, restore]", library))
        .hasMessageContaining("Path.toFile of /backup");
  }

  @Test
  void masksApplyToThePowerLossAfterARestore() {
    try (Build build =
        ScriptRuns.loadBuild("raft", Launcher.buildMutant("snapshot-published-unsynced"))) {
      Scenario scenario =
          build.createScenario(
              ConfigReader.parse(
                  "script.yaml", "{disk: {model: linux}, steps: [{write: 5}, back_up, restore]}"));
      Scenario masked =
          scenario.withMasks(
              List.of(
                  Mask.createSyncedFiles(
                      build.target().getTarget().getFileRole("raft/snapshot/1.snapshot"))));

      assertThat(Simulation.runScenario(build.target(), scenario, RunListener.NONE).violation())
          .isNotNull();
      assertPass(Simulation.runScenario(build.target(), masked, RunListener.NONE));
    }
  }

  @Test
  void validateDoesNotBlameAReadAfterAnUnrecordedRestore() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            steps: [{write: 5}, back_up, {write: 20}, restore, {wait: 1s},
              {burst: {nodes: leader, reads: true}}, {wait: 100ms}]
            """);
    launcher.runCommand("replay", script, "--trace-output", "trace").assertStatus(0);
    Path file = directory.resolve("trace/A.ndjson");
    List<String> lines = Files.readAllLines(file);
    Files.write(file, lines.stream().filter(line -> !line.contains("cluster_restored")).toList());

    launcher.runCommand("validate", "trace").assertStatus(3);
  }

  private Build loadMessagesLevel(Path... libraryJars) throws IOException {
    Path bundle =
        RaftVariantBundle.createBundle(directory, ReducedClaimsTarget.MessagesLevel.class);
    return ScriptRuns.loadBuild(bundle.toString(), libraryJars);
  }
}
