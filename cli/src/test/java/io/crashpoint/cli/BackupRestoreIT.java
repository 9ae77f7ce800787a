package io.crashpoint.cli;

import static io.crashpoint.cli.ScriptRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.RunOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups, restores and several lost disks: the good library passes, and each mutant fails. */
class BackupRestoreIT {
  private static final String ONLINE =
      "steps: [{write: 5}, back_up, {write: 3}, restore, {write: 3}]";
  private static final String EXPORT = "steps: [{write: 5}, export, restore, {write: 3}]";

  /** A restart of all nodes raises the earlier cluster's term above that of the backup. */
  private static final String SURVIVORS =
      """
      library: {pre_vote: false},
      steps: [{elect: A}, {write: 5}, back_up, {crash: all}, {elect: B}, {write: 3},
        {restore: {survivors: all}}, {wait: 50ms}, deliver_old, {write: 3}, {wait: 2s}]
      """;

  private static final String TWO_LOST_DISKS =
      """
      cluster: {voters: 5},
      steps: [{elect: A}, {write: 2}, {catch_up: all}, {isolate: [B, C]}, {lose_disk: B}, {lose_disk: C}, %s]
      """;

  @TempDir Path directory;

  record Case(String patch, Rule rule, String message, String script) {
    @Override
    public String toString() {
      return patch;
    }
  }

  static Stream<Case> listCases() {
    return Stream.of(
        new Case(
            "check-examples/restore-always-fails",
            Rule.BACKUP_TOOL_FAILED,
            "cannot restore",
            ONLINE),
        new Case(
            "check-examples/backup-rename-not-synced", Rule.BACKUP_LOST, "a power loss", ONLINE),
        new Case(
            "check-examples/export-changes-directory",
            Rule.BACKUP_TOOL_FAILED,
            "changed a node's",
            EXPORT),
        new Case(
            "check-examples/export-omits-log", Rule.WRONG_RESTORE, "includes its command", EXPORT),
        new Case(
            "check-examples/backup-deletes-previous-first",
            Rule.BACKUP_LOST,
            "destroyed the previous one",
            "steps: [{write: 5}, back_up, {interrupt_tool: {kind: process-kill, at_call: 3}}, back_up]"),
        new Case(
            "check-examples/backup-stream-not-verified",
            Rule.BACKUP_LOST,
            "destroyed the previous one",
            "steps: [{write: 5}, back_up, {back_up: {truncated: true}}]"),
        new Case(
            "check-examples/refused-export-deletes-previous-backup",
            Rule.BACKUP_LOST,
            "destroyed the previous one",
            "steps: [{write: 3}, back_up, restore, {write: 3}, {export: {mixed: true}}]"),
        new Case(
            "check-examples/backup-never-opens",
            Rule.NO_PROGRESS,
            "opened no requested backup",
            "steps: [{write: 3}, check_steady_state]"),
        new Case(
            "check-examples/restore-marks-completion-first",
            Rule.CANNOT_RESTART,
            "no segment",
            "steps: [{write: 5}, export, {interrupt_tool: {kind: process-kill, at_call: 20}}, restore]"),
        new Case(
            "check-examples/backup-checksum-ignored",
            Rule.WRONG_RESTORE,
            "was restored with",
            "traffic: {value_bytes: 2000}, steps: [{write: 5}, export, {damage_backup: {count: 200}}, restore]"),
        new Case(
            "check-examples/restore-keeps-old-configurations",
            Rule.WRONG_RESTORE,
            "with the voters A,B,D",
            "steps: [{write: 5}, {change_voters: [A, B, D]}, export, {restore: [A, B, C]}]"),
        new Case(
            "check-examples/restore-shortens-log-on-later-voters",
            Rule.WRONG_RESTORE,
            "another voter",
            """
            steps: [{elect: A}, {write: 5}, {isolate: A}, {burst: {count: 1, nodes: A}}, {wait: 20ms},
              export, restore]
            """),
        new Case(
            "check-examples/vote-request-of-other-cluster-accepted",
            Rule.EARLIER_CLUSTER_EFFECT,
            "stored term",
            SURVIVORS),
        new Case(
            "check-examples/directory-of-other-cluster-accepted",
            Rule.EARLIER_CLUSTER_EFFECT,
            "from a directory",
            "steps: [{write: 5}, back_up, restore, {write: 3}, {return_old_disk: B}]"),
        new Case(
            "check-examples/quorum-allows-for-one-old-disk",
            Rule.SAVED_ENTRY_LOST,
            "",
            """
            cluster: {voters: 5},
            steps: [{elect: A}, {write: 3}, {catch_up: all}, {copy_disk: B}, {copy_disk: C}, {isolate: [D, E]},
              {write: 3}, {isolate: A}, {roll_back_disk: B}, {roll_back_disk: C}, {heal: [D, E]}, {wait: 5s}]
            """));
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("listCases")
  void reportsOnlyTheMutant(Case testCase) {
    RunOutcome good = runScript(testCase.script());
    assertThat(good.verdict()).as("%s", good).isEqualTo(Verdict.PASS);

    RunOutcome outcome = runScript(testCase.script(), Launcher.buildMutant(testCase.patch()));

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.violation().rule()).as("%s", outcome.violation()).isEqualTo(testCase.rule());
    assertThat(outcome.violation().message()).contains(testCase.message());
  }

  /** The second attempt finds a hard state whose rename the kill has left unsynced. */
  @Test
  void restoreSucceedsAfterKillAndPowerLoss() {
    for (int killCall = 29; killCall <= 33; killCall++) {
      for (int lossSeed = 0; lossSeed < 3; lossSeed++) {
        String script =
            """
            disk: {model: portable},
            steps: [{write: 5}, export, {interrupt_tool: {nodes: A, kind: process-kill, at_call: %s}},
              {interrupt_tool: {nodes: A, loss: "random:%s", at_call: 2}}, restore]
            """
                .formatted(killCall, lossSeed);
        assertThat(runScript(script).violation()).as(script).isNull();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{write: 2}, restore|no backup had been saved",
        "{write: 2}, {export: A}|no quorum",
        "{write: 2}, back_up, {restore: [A, B]}|a group of 2 voters",
        "{write: 2}, {interrupt_tool: {at_call: 1000}}, export|made no such storage call",
        "{write: 2}, export, {damage_backup: A}|no tool ran",
        "{write: 2}, {return_old_disk: A}|needs an earlier restore",
        "{write: 2}, {export: A}, back_up, restore|no quorum",
        "{write: 2}, {roll_back_disk: A}, {roll_back_disk: B}|no minority of the voters A,B,C",
        "{write: 2}, back_up, restore, {write: 2}, {catch_up: all}, {copy_disk: A}, {copy_disk: B}, {roll_back_disk: A}, {roll_back_disk: B}|no minority of the voters A,B,C",
        "{write: 2}, {copy_disk: A}, {change_voters: [A, B, C, D, E]}, {copy_disk: B}, {roll_back_disk: A}, {roll_back_disk: B}|no minority of the voters A,B,C"
      })
  void stepThatCannotRunIsInconclusive(String steps, String reason) {
    RunOutcome outcome = runScript("steps: [" + steps + "]");

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{return_old_disk: B}, {copy_disk: B}, {wait: 2s}, {roll_back_disk: B}",
        "{return_old_disk: B}, {copy_disk: {nodes: B, after_events: 6}}, {wait: 2s}, {roll_back_disk: B}",
        "{return_old_disk: B}, {wait: 2s}, {lose_disk: {nodes: B, older_copy: true}}"
      })
  void copyOfAnEarlierClustersDiskMayBeRefusedAgain(String steps) {
    RunOutcome outcome =
        runScript("steps: [{write: 5}, back_up, restore, {write: 3}, " + steps + ", {wait: 2s}]");

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.PASS);
  }

  /** The old leader has not yet stepped down in most runs. */
  @Test
  void backupOfADeposedLeaderIsStale() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            runs: 20
            strategy: random
            steps: [{elect: A}, {write: 5}, back_up, {isolate: A}, {elect: [B, C]}, {write: 1},
              {back_up: {nodes: A, optional: true}}, restore]
            """);
    Path mutant = Launcher.buildMutant("removed-guards/backup-without-new-entry");

    launcher.runCommand("check", script).assertStatus(0);
    assertThat(
            launcher
                .runCommand("check", script, "--library", mutant, "--fail-fast")
                .assertStatus(1)
                .output())
        .contains("backup-lacks-writes");
  }

  @Test
  void exportOfAClusterThatHasNeverRecoveredHoldsItsBackup() {
    RunOutcome outcome =
        runScript(
            """
            cluster: {voters: 1}, disk: {latency: 10ms},
            steps: [{write: 3}, {export: A}, {restore: {voters: A}}, {export: A}, {restore: {voters: A}}]
            """);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  @Test
  void requestedVotersLimitTheLostDisks() {
    RunOutcome outcome =
        runScript(
            """
            cluster: {voters: 5}, library: {catch_up_election_timeouts: 10000},
            steps: [{elect: A}, {write: 2}, {pause: {nodes: A, duration: 50ms}},
              {change_voters: {to: [A, B, C], until: requested}}, {lose_disk: B}, {lose_disk: C}]
            """);

    assertThat(outcome.message()).contains("no minority of the voters A,B,C");
  }

  @ParameterizedTest
  @ValueSource(strings = {"requested", "committed"})
  void withheldVoterChangeIsInconclusive(String stage) {
    RunOutcome outcome =
        runScript(
            TWO_LOST_DISKS.formatted("{change_voters: {to: [A, B, C], until: " + stage + "}}"));

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("the voters A,B,C were not requested, because B,C");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"check_steady_state|PASS", "{settle_under_load: [A, B, C]}|INCONCLUSIVE"})
  void withheldVoterChangeIsNoStall(String step, Verdict expectedVerdict) {
    String script = TWO_LOST_DISKS.formatted(step);
    Path library = Launcher.buildMutant("legal/repaired-node-not-reported-eligible");

    assertThat(runScript(script).verdict()).isEqualTo(Verdict.PASS);
    RunOutcome outcome = runScript(script, library);
    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(expectedVerdict);
  }

  @Test
  void voterChangeWaitsForLostDisksThatWouldBeAMajority() {
    RunOutcome outcome =
        runScript(
            """
            cluster: {voters: 5},
            steps: [{elect: A}, {write: 2}, {catch_up: all}, {isolate: [B, C]}, {lose_disk: B}, {lose_disk: C},
              {change_voters: {to: [A, B, C], optional: true}}, {write: 2}, {heal: all}, {change_voters: [A, B, C]}]
            """);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  @Test
  void twoCopiesFromAfterTheGroupGrewAreRolledBack() {
    RunOutcome outcome =
        runScript(
            """
            steps: [{change_voters: [A, B, C, D, E]}, {write: 2}, {catch_up: all}, {copy_disk: A},
              {copy_disk: B}, {write: 2}, {roll_back_disk: A}, {roll_back_disk: B}]
            """);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  @Test
  void validateJudgesARestoreOnlyWithEveryEvent() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script = launcher.writeFile("script.yaml", EXPORT);
    Path mutant = Launcher.buildMutant("check-examples/export-omits-log");
    launcher.runCommand("replay", script, "--trace-output", "good").assertStatus(0);
    launcher
        .runCommand("replay", script, "--trace-output", "bad", "--library", mutant)
        .assertStatus(1);

    launcher.runCommand("validate", "good").assertStatus(0);
    assertThat(launcher.runCommand("validate", "bad").assertStatus(1).output())
        .contains("wrong-restore");

    Path file = directory.resolve("good/A.ndjson");
    List<String> lines = Files.readAllLines(file);
    Files.write(file, lines.stream().filter(line -> !line.contains("cluster_restored")).toList());
    assertThat(launcher.runCommand("validate", "good").assertStatus(3).output())
        .contains("a trace with a restore");
  }

  @Tag("long")
  @Test
  void generatedRestoresPassOtherCorrectDesigns() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config = launcher.writeFile("config.yaml", "runs: 200\nfaults: {restore_percent: 100}");
    Path library =
        Launcher.buildMutant(
            "legal/restore-replaces-old-directory", "legal/export-omits-trailing-non-commands");

    launcher.runCommand("check", config, "--library", library).assertStatus(0);
  }
}
