package io.crashpoint.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A majority that needs a new voter must progress, which is where RATIS-2274 showed. */
class MajorityAfterChangeIT {
  @TempDir Path directory;

  @Test
  void majorityWithANewVoterIsUncheckedBelowLevelLogBecauseOfOpenBug() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            steps: [{elect: A}, {write: 2}, {change_voters: [A, B, D]}, {write: 2},
              {catch_up: [A, B, D]}, {isolate: A}, {settle_majority: A}]
            """);
    launcher.runCommand("replay", script).assertStatus(0);

    var result = launcher.runCommand("replay", script, "--target", "ratis");

    ExpectedFailure.expectFailure(
        "upstream-bugs-are-missed",
        "no quorum of each possible voter set",
        () -> result.assertStatus(0));
  }
}
