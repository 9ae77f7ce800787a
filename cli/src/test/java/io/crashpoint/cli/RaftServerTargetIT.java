package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The key-value service on its own sockets, at the claim level CLIENTS. */
class RaftServerTargetIT {
  @TempDir Path directory;

  @Test
  @Tag("long")
  void passesEveryCheckOfVerifyTarget() {
    String output =
        new Launcher(directory)
            .runCommand("verify-target", "--target", "raft-server", "--runs", 3)
            .assertStatus(0)
            .output();

    assertThat(output).contains("passed    voter change", "passed    client compare-and-set");
  }

  @Test
  void traceOfAVoterChangeAndAPowerLossValidates() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            version: 1
            steps:
              - write: 20
              - snapshot: all
              - change_voters: {to: [A, B, D]}
              - crash: {nodes: all, kind: power-loss, loss: all}
              - restart: all
            """);

    launcher
        .runCommand("replay", script, "--target", "raft-server", "--trace-output", "trace")
        .assertStatus(0);

    launcher.runCommand("validate", "trace").assertStatus(0);
  }

  @Test
  @Tag("long")
  void sweepDoesNotClaimToKnowTheRecoveredHistory() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "sweep.yaml",
            """
            version: 1
            sweep: {nodes: A, phase: leader}
            runs: 100000
            cluster: {voters: 1, spares: 0}
            disk: {model: process}
            steps: [{write: 1}]
            """);

    assertThat(
            launcher
                .runCommand("check", script, "--target", "raft-server")
                .assertStatus(0)
                .output())
        .containsPattern("leader: data-sync .* unknown +unknown +unknown +unknown");
  }

  @Test
  void killAndPowerLossInTwoRenewalsAreNoCopy() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            cluster: {voters: 1, spares: 0}
            steps: [{write: 1}, {wait: 5s}, settle]
            addressed_faults:
              - {node: A, incarnation: 1, phase: leader, role: A/marker-state, call: sync, occurrence: 1, kind: process-kill}
              - {node: A, incarnation: 2, phase: recovery, role: A/marker-state, call: write, occurrence: 1, kind: power-loss, loss: all}
            """);

    launcher.runCommand("replay", script, "--target", "raft-server").assertStatus(0);
  }

  @Test
  @Tag("long")
  void patchedServerLosesAnAcknowledgedWrite() throws IOException {
    Launcher launcher = new Launcher(directory);
    String jar = buildServerMutant(launcher, "ack-before-log-sync");
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            version: 1
            disk: {model: linux}
            steps:
              - write: 20
              - stall_disk: {nodes: all, duration: 1s}
              - burst: {count: 30, nodes: leader}
              - wait: 150ms
              - crash: {nodes: all, kind: power-loss, loss: all}
              - restart: all
            """);
    launcher.runCommand("replay", script, "--target", "raft-server").assertStatus(0);

    Launcher.Result result =
        launcher.runCommand(
            "replay",
            script,
            "--target",
            "raft-server",
            "--library",
            jar,
            "--trace-output",
            "trace");

    assertThat(result.assertStatus(1).output()).contains("violation[not-linearizable]");
    assertThat(launcher.runCommand("validate", "trace").assertStatus(1).output())
        .contains("not-linearizable");
  }

  @Test
  @Tag("long")
  void powerLossThatLeavesConnectionsHalfOpenIsNotReportedAsKill() throws IOException {
    Launcher launcher = new Launcher(directory);
    String jar =
        buildServerMutant(launcher, "public-reports/server/half-open-connection-blocks-peer");
    String steps = "steps: [{write: 3}, {wait: 1s}, {crash: {nodes: B, kind: %s, loss: none}}]";
    Path kill = launcher.writeFile("kill.yaml", steps.formatted("process-kill"));
    Path powerLoss = launcher.writeFile("power-loss.yaml", steps.formatted("power-loss"));
    launcher
        .runCommand("replay", kill, "--target", "raft-server", "--library", jar)
        .assertStatus(0);

    Launcher.Result result =
        launcher.runCommand("replay", powerLoss, "--target", "raft-server", "--library", jar);

    assertThat(result.assertStatus(1).output())
        .contains("power-loss (loss: none) on B", "leaves connections half-open")
        .doesNotContain("needs no power loss");
  }

  private static String buildServerMutant(Launcher launcher, String name) throws IOException {
    return launcher
        .runProcess(
            List.of(
                Launcher.ROOT.resolve("mutants/build").toString(),
                "--target",
                "raft-server",
                Launcher.ROOT.resolve("mutants/" + name + ".patch").toString()))
        .assertStatus(0)
        .output()
        .strip();
  }
}
