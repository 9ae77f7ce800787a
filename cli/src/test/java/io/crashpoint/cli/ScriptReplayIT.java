package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays the script of jgroups-raft's bug J1 with a seed whose own run does not show it. */
@Tag("long")
class ScriptReplayIT {
  /** The violation has another term. */
  private static final String EXPECTATION = "# Expected: recovered term 999 with no vote\n";

  private static final String STEPS =
      "steps: [{write: 1}, {catch_up: all}, {crash: {nodes: B, kind: power-loss, loss: all}}]\n";
  private static final int MAX_SEED = 20;

  @TempDir static Path directory;
  private static Launcher launcher;
  private static int passingSeed;

  @BeforeAll
  static void findPassingSeed() throws IOException {
    launcher = new Launcher(directory);
    do {
      assertThat(++passingSeed).as("seeds until one run passes").isLessThan(MAX_SEED);
    } while (replayScript("jgroups-raft", "scenario_seed: " + passingSeed + "\n" + STEPS).status()
        != 0);
  }

  @Test
  void scriptWithoutScenarioSeedShowsViolationOfAnotherSeed() throws IOException {
    Launcher.Result result =
        replayScript("jgroups-raft", "seed: " + passingSeed + "\n" + STEPS).assertStatus(1);

    assertThat(result.output()).contains("with no vote");
    String seed = result.errors().replaceFirst("(?s).*its run with scenario_seed (\\d+) .*", "$1");
    assertThat(replayScript("jgroups-raft", "scenario_seed: " + seed + "\n" + STEPS).output())
        .isEqualTo(result.output());
  }

  @Test
  void pinnedScriptShowsExpectedViolationOfAnotherSeed() throws IOException {
    String script = EXPECTATION + "scenario_seed: " + passingSeed + "\n" + STEPS;

    assertThat(replayScript("jgroups-raft", script).assertStatus(1).output())
        .contains("with no vote");
  }

  @Test
  void scriptPassesOnLibraryWithoutItsBug() throws IOException {
    replayScript("raft", EXPECTATION + STEPS).assertStatus(0);
  }

  @Test
  void scriptIsInconclusiveIfOtherSeedsShowAnotherMessage() throws IOException {
    String script = "# Expected: forgot its vote\nseed: " + passingSeed + "\n" + STEPS;

    assertThat(replayScript("jgroups-raft", script).assertStatus(3).output())
        .contains("may be its bug", "with no vote");
  }

  private static Launcher.Result replayScript(String target, String script) throws IOException {
    return launcher.runCommand(
        "replay", launcher.writeFile("script.yaml", script + "target: " + target));
  }
}
