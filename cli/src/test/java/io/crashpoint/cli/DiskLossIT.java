package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node loses its data directory's name, or returns with an older copy of its disk. */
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
  void rollbackThatAPeerCannotDetectIsNotInjected() throws IOException {
    Launcher launcher = new Launcher(directory);
    String script =
        "steps: [{elect: A}, %s, {crash: B}, {wait: 200ms}, {write: 2}, {roll_back_disk: B}]";

    launcher
        .runCommand("replay", launcher.writeFile("connected.yaml", script.formatted("{heal: C}")))
        .assertStatus(0);
    assertThat(
            launcher
                .runCommand(
                    "replay", launcher.writeFile("isolated.yaml", script.formatted("{isolate: C}")))
                .assertStatus(3)
                .output())
        .contains("a peer had handled no response from the node's latest incarnation");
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
