package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node loses its data directory's name, or returns with an older copy of its disk. */
@Tag("long")
class DiskLossIT {
  @TempDir Path directory;

  @Test
  void defaultCampaignFindsAMissingSyncOfTheParentDirectory() {
    Path mutant = Launcher.buildMutant("../cli/src/test/resources/parent-not-synced");

    Launcher.Result result =
        new Launcher(directory)
            .runCommand("check", "--runs", 300, "--fail-fast", "--library", mutant);

    assertThat(result.assertStatus(1).output()).containsPattern("lost .*data");
  }

  @Test
  void generatedRollbacksFailOnlyALibraryThatIgnoresThem() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "config.yaml",
            "runs: 300\nfaults: {disk_rollback_percent: 100, lost_disk_percent: 0}\nrequire: {situations: {disk-rollback: 20%}}");
    Path mutant = Launcher.buildMutant("../cli/src/test/resources/rollback-ignored");

    launcher.runCommand("check", config).assertStatus(0);
    assertThat(
            launcher
                .runCommand("check", config, "--fail-fast", "--library", mutant)
                .assertStatus(1)
                .output())
        .contains("roll_back_disk");
  }

  @Test
  void rollbackThatNoPeerCanDetectIsInjectedAndSurvived() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            steps:
              - [{elect: A}, {write: 2}, {isolate: C}, {copy_disk: {nodes: B, after_events: 3}}]
              - [{write: 4}, {isolate: A}, {roll_back_disk: B}, {heal: C}, {wait: 2s}]
            require: {situations: {disk-rollback: 100%}}
            """);

    launcher.runCommand("check", script, "--strategy", "random", "--runs", 20).assertStatus(0);
  }

  @Test
  void twoVotersSurviveAnEmptyOrOlderDisk() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "config.yaml",
            """
            runs: 200
            cluster: {voters: 2}
            faults: {disk_rollback_percent: 60, lost_disk_percent: 60}
            require: {situations: {disk-rollback: 10%, lost-disk: 10%}}
            """);

    launcher.runCommand("check", config, "--library", buildSmallGroups()).assertStatus(0);
  }

  @Test
  void rollbackIsSkippedOnlyForACopyOfTheOnlyVoter() throws IOException {
    Launcher launcher = new Launcher(directory);
    String script =
        "steps: [{elect: A}, {write: 2}, %s, {change_voters: [A, D, E]}, {roll_back_disk: A}]";
    Path copyBefore =
        launcher.writeFile("before.yaml", script.formatted("{copy_disk: A}, {change_voters: A}"));
    Path copyAfter =
        launcher.writeFile("after.yaml", script.formatted("{change_voters: A}, {copy_disk: A}"));

    launcher.runCommand("replay", copyBefore, "--library", buildSmallGroups()).assertStatus(0);
    assertThat(
            launcher
                .runCommand("replay", copyAfter, "--library", buildSmallGroups())
                .assertStatus(3)
                .output())
        .contains("the disk may be that of the only voter");
  }

  @Test
  void onlyVoterKeepsItsDiskWhicheverStepRemovedTheOthers() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            "steps: [{elect: A}, {settle_under_load: B}, {lose_disk: {nodes: B, older_copy: true, optional: true}}]");

    launcher.runCommand("replay", script, "--library", buildSmallGroups()).assertStatus(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"change_voters: [A, B]", "settle_under_load: B"})
  void unsupportedVoterCountIsInconclusive(String step) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script = launcher.writeFile("script.yaml", "steps: [{elect: A}, {" + step + "}]");

    assertThat(launcher.runCommand("replay", script).assertStatus(3).output())
        .contains("does not declare SMALL_GROUPS");
  }

  private static Path buildSmallGroups() {
    return Launcher.buildMutant("legal/small-groups");
  }

  @Test
  void rollbackThatNeverComesDueIsInconclusive() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            "steps: [{write: 2}, {roll_back_disk: {nodes: B, after_events: 100000}}]");

    assertThat(launcher.runCommand("replay", script).assertStatus(3).output())
        .contains("fewer than after_events");
  }

  @Test
  void restartsWithoutPeersDoNotHideARollback() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            steps:
              - [{elect: A}, {write: 2}, {wait: 200ms}, {isolate: C}, {write: 2}, {isolate: A}]
              - roll_back_disk: B
              - [%s]
              - [{wait: 100ms}, {heal: C}, {wait: 2s}]
            """
                .formatted("{wait: 100ms}, {crash: B}, ".repeat(12)));

    launcher.runCommand("check", script, "--strategy", "random", "--runs", 20).assertStatus(0);
  }
}
