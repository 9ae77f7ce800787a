package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A power loss after an acknowledgement may leave the disk of an earlier crash, which owed less.
 */
@Tag("long")
class SecondCrashBelowLogIT {
  @TempDir Path directory;

  @Test
  void sweepJudgesARepeatedDiskAfterALaterAcknowledgement() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path bundle =
        RaftVariantBundle.createBundle(directory, ReducedClaimsTarget.MessagesLevel.class);
    Path mutant = Launcher.buildMutant("check-examples/recovered-log-acknowledges-before-sync");
    Path sweep =
        launcher.writeFile(
            "sweep.yaml",
            """
            runs: 1000000
            cluster: {voters: 3, spares: 0}
            sweep: {nodes: B, phase: follower, recovery: true}
            steps: [{elect: A}, {write: 2}, {catch_up: all}]
            """);

    assertThat(
            launcher
                .runCommand(
                    "check",
                    sweep,
                    "--target",
                    bundle,
                    "--library",
                    mutant,
                    "--threads",
                    2,
                    "--fail-fast")
                .assertStatus(1)
                .output())
        .contains("violation[durable-entry-lost]");
  }
}
