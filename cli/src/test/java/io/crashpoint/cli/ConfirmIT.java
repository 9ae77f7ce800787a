package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ConfirmIT {
  @TempDir static Path directory;

  private static Launcher launcher;
  private static Path mutant;
  private static Path earlierFile;

  @BeforeAll
  static void recordEarlierFinding() throws IOException {
    launcher = new Launcher(directory);
    mutant = Launcher.buildMutant("snapshot-and-voters-saved-separately");
    launcher
        .runCommand(
            "check", Launcher.DECIDING_CASE, "--library", mutant, "--fail-fast", "--output", "out")
        .assertStatus(1);
    String id = launcher.readSummary("out").at("/findings/0/id").asText();
    String recording = Files.readString(directory.resolve("out/findings/" + id + ".yaml"));
    earlierFile = launcher.writeFile("old.yaml", recording.replace(Launcher.CURRENT_VERSION, ""));
  }

  @Test
  void confirmedFileFailsWithTheBugAndPassesWithTheFix() {
    launcher.runCommand("replay", earlierFile).assertStatus(3);

    launcher
        .runCommand("confirm", earlierFile, "--library", mutant, "--output", "saved/new.yaml")
        .assertStatus(0);

    launcher.runCommand("replay", "saved/new.yaml", "--library", mutant).assertStatus(1);
    launcher.runCommand("replay", "saved/new.yaml").assertStatus(0);
  }

  @Test
  void writesNothingOnAFixedBuild() {
    launcher.runCommand("confirm", earlierFile, "--output", "fixed.yaml").assertStatus(3);

    assertThat(directory.resolve("fixed.yaml")).doesNotExist();
  }

  @Test
  void writesNothingIfAnotherRuleIsViolated() throws IOException {
    Path other =
        launcher.writeFile(
            "other.yaml",
            Files.readString(earlierFile).replaceAll("(?m)^  rule: .*", "  rule: stale-read"));

    launcher
        .runCommand("confirm", other, "--library", mutant, "--output", "other-new.yaml")
        .assertStatus(3);

    assertThat(directory.resolve("other-new.yaml")).doesNotExist();
  }

  @Test
  void refusesAnExistingOutputFile() {
    launcher
        .runCommand("confirm", earlierFile, "--library", mutant, "--output", earlierFile)
        .assertStatus(2);
  }
}
