package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A majority that needs a new voter must progress, which is where RATIS-2274 showed. */
class MajorityAfterChangeIT {
  @TempDir Path directory;

  @Test
  void majorityWithANewVoterIsCheckedBelowLevelLog() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            steps: [{elect: A}, {write: 2}, {change_voters: [A, B, D]}, {write: 2},
              {catch_up: [A, B, D]}, {isolate: A}, {settle_majority: A}]
            """);
    launcher.runCommand("replay", script).assertStatus(0);

    launcher.runCommand("replay", script, "--target", "ratis").assertStatus(0);
  }

  /** The leader may hold the later voters in its log, and no node has applied them. */
  @Test
  void unfinishedRequestStillCounts() throws IOException {
    Path bundle =
        RaftVariantBundle.createBundle(directory, ReducedClaimsTarget.MessagesLevel.class);
    String script =
        """
        steps: [{elect: A}, {write: 2}, {change_voters: [A, B, D]}, {isolate: C},
          {change_voters: {to: [A, B, C], until: requested}}, {isolate: A}, {settle_majority: [A, C]}]
        """;

    try (Build build = ScriptRuns.loadBuild(bundle.toString())) {
      assertThat(ScriptRuns.runScript(build, script).message())
          .contains("no quorum of each possible voter set");
    }
  }
}
