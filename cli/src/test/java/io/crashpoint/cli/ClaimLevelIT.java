package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.target.Target;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the Raft library through adapters that report less than its log. */
class ClaimLevelIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      classes = {
        ReducedClaimsTarget.StateMachineLevel.class,
        ReducedClaimsTarget.MessagesLevel.class
      })
  void raisesNoAlarmOnTheGoodLibrary(Class<? extends Target> variant) throws Exception {
    Launcher.Result result =
        new Launcher(directory)
            .runCommand(
                "check",
                "--runs",
                20,
                "--threads",
                2,
                "--target",
                RaftVariantBundle.createBundle(directory, variant))
            .assertStatus(0);
    assertThat(result.output())
        .containsPattern("(?m)^unchecked +rules off: .*log-mismatch.* claim level LOG")
        .doesNotContainPattern("(?m)^ok .*log-mismatch");
  }

  @Test
  void requiresNoVoterChangeAtTheFirstLevelAndListsAnUnusedMute() throws Exception {
    Launcher launcher = new Launcher(directory);
    Path bundle =
        RaftVariantBundle.createBundle(directory, ReducedClaimsTarget.StateMachineLevel.class);
    Path file =
        launcher.writeFile(
            "changes.yaml",
            """
            runs: 210
            strategy: random
            traffic: {operations: 5, large_size_percent: 0, load_percent: 0}
            faults: {voter_changes: 1, crashes: 1, cycle_percent: 0, idle_percent: 0}
            muted: [{id: no-progress-1a2b3c4d5e, reason: fixed, until: 2999-01-01}]
            """);
    assertThat(
            launcher
                .runCommand("check", file, "--threads", 2, "--target", bundle)
                .assertStatus(0)
                .output())
        .contains("'no-progress-1a2b3c4d5e' matches no finding");
  }

  @Test
  void findsALostAcknowledgedWriteAtTheFirstLevel() throws Exception {
    Launcher launcher = new Launcher(directory);
    Path bundle =
        RaftVariantBundle.createBundle(directory, ReducedClaimsTarget.StateMachineLevel.class);
    Path file =
        launcher.writeFile(
            "power-loss.yaml",
            """
            version: 1
            steps: [{write: 5}, {crash: {nodes: all}}]
            """);
    Path mutant = Launcher.buildMutant("../cli/src/test/resources/log-never-synced");
    assertThat(
            launcher
                .runCommand(
                    "check",
                    file,
                    "--runs",
                    20,
                    "--fail-fast",
                    "--target",
                    bundle,
                    "--library",
                    mutant)
                .assertStatus(1)
                .output())
        .contains("violation[saved-entry-lost]");
  }

  @Test
  void replaysAFailedCheckOfVerifyTarget() throws Exception {
    Launcher launcher = new Launcher(directory);
    Path bundle =
        RaftVariantBundle.createBundle(directory, ReducedClaimsTarget.OverstatedLevel.class);
    String file = "crashpoint-output/verify-target/replication.yaml";
    assertThat(launcher.runCommand("verify-target", "--target", bundle).assertStatus(1).output())
        .contains("no VoteDurable event", file + " --target " + bundle);
    assertThat(launcher.runCommand("replay", file, "--target", bundle).assertStatus(1).output())
        .contains("violation[no-progress]");
  }
}
