package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fault exempts only the failures that it can have caused. */
class ExemptionIT {
  @TempDir Path directory;

  @Test
  void corruptModelExemptsNoLossOfUnsyncedData() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "config.yaml",
            """
            sweep: {nodes: B, phase: install}
            disk: {model: corrupt}
            steps: [{elect: A}, {write: 4}, {isolate: B}, {write: 20}, {snapshot: A}, {heal: B}, {catch_up: B}]
            """);
    Path mutant = Launcher.buildMutant("snapshot-published-unsynced");

    launcher.runCommand("check", config, "--fail-fast", "--library", mutant).assertStatus(1);
  }

  @Test
  void damageOfOneNodeExemptsNoStallOfTheOthers() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            disk: {model: corrupt}
            library: {retained_entries: 0}
            steps: [{elect: A}, {write: 2}, {change_learners: D}, {write: 1}, {catch_up: all}, {wait: 200ms},
              {isolate: D}, {change_voters: [A, B, D]}, {write: 3}, {snapshot: A}, {heal: D}, {catch_up: D},
              {isolate: B}, {write: 2}, {crash: {nodes: A, loss: zero-sector}}]
            """);
    Path mutant = Launcher.buildMutant("check-examples/learner-flag-stale-after-install");

    launcher.runCommand("replay", script).assertStatus(0);
    assertThat(launcher.runCommand("replay", script, "--library", mutant).assertStatus(1).output())
        .contains("a connected majority saved no write");
  }

  @Test
  void handledErrorExemptsNoLaterException() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            steps: [{elect: A}, {write: 4}, {snapshot: B}, {write: 4}, {snapshot: B}, {wait: 5s},
              {write: 4}, {snapshot: B}, {write: 4}]
            addressed_faults: [{node: B, phase: follower, role: snapshot/N.snapshot, call: delete, kind: eio}]
            """);
    Path mutant = Launcher.buildMutant("check-examples/exception-long-after-handled-error");

    assertThat(launcher.runCommand("replay", script, "--library", mutant).assertStatus(1).output())
        .contains("ConcurrentModificationException");
  }
}
