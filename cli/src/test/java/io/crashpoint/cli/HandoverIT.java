package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A finding is bisected, and its disks are written as real files. */
@Tag("long")
class HandoverIT {
  @TempDir static Path directory;
  private static Launcher launcher;
  private static Path mutant;
  private static Path finding;

  @BeforeAll
  static void findBug() throws IOException {
    launcher = new Launcher(directory);
    mutant = Launcher.buildMutant("log-dropped-before-snapshot-durable");
    launcher
        .runCommand("check", Launcher.DECIDING_CASE, "--fail-fast", "--library", mutant)
        .assertStatus(1);
    try (Stream<Path> files = Files.list(directory.resolve("crashpoint-output/findings"))) {
      finding =
          files
              .filter(file -> file.toString().endsWith(".yaml"))
              .sorted()
              .findFirst()
              .orElseThrow();
    }
  }

  @Test
  void bisectRejectsTheBuildOfTheFinding() {
    launcher.runCommand("replay", finding, "--bisect", "--library", mutant).assertStatus(1);
  }

  @Test
  void bisectFindsTheBugAfterItsCrashPointHasMoved() throws IOException {
    String text = Files.readString(finding);
    Path moved =
        launcher.writeFile("moved.yaml", text.replaceAll("role: [^,]+,", "role: renamed,"));

    launcher.runCommand("replay", moved, "--library", mutant).assertStatus(3);
    launcher.runCommand("replay", moved, "--bisect", "--library", mutant).assertStatus(1);
  }

  @Test
  void bisectAcceptsAGoodBuildThatLacksTheCallOfAnEarlierFault() throws IOException {
    Path moved =
        launcher.writeFile(
            "earlier.yaml",
            Files.readString(finding)
                .replace(
                    "addressed_faults:\n",
                    """
                    addressed_faults:
                      - {node: C, incarnation: 1, phase: follower, role: renamed, call: sync, occurrence: 1, kind: process-kill}
                    """));

    launcher.runCommand("replay", moved, "--bisect").assertStatus(0);
  }

  @Test
  void bisectSkipsABuildThatCannotBeJudged() throws IOException {
    Path otherRule =
        launcher.writeFile(
            "other.yaml", Files.readString(finding).replaceFirst("rule: .*", "rule: two-leaders"));

    launcher.runCommand("replay", otherRule, "--bisect", "--library", mutant).assertStatus(125);
    assertThat(
            launcher
                .runCommand("replay", finding, "--bisect", "--library", "absent.jar")
                .assertStatus(125)
                .output())
        .contains("absent.jar");
  }

  @Test
  void bisectComparesTheCausalCallUnlessItsFileIsRenamed() throws IOException {
    String text = Files.readString(finding);
    Path otherCall =
        launcher.writeFile(
            "other-call.yaml", text.replaceFirst("(signature: .*?)\\w+ of ", "$1link of "));
    Path renamedFile =
        launcher.writeFile(
            "renamed-file.yaml", text.replaceFirst("(signature: .*? of )", "$1renamed-"));

    launcher.runCommand("replay", otherCall, "--bisect", "--library", mutant).assertStatus(125);
    launcher.runCommand("replay", renamedFile, "--bisect", "--library", mutant).assertStatus(1);
  }

  @Test
  void bisectAbortsOnBadUsage() {
    launcher.runCommand("replay", finding, "--bisect", "--libary", mutant).assertStatus(128);
    launcher.runCommand("replay", "absent.yaml", "--bisect").assertStatus(128);
  }

  @Test
  void namesTheSavedBuildIfTheTargetIsMissing() {
    String errors =
        launcher.runCommand("replay", finding, "--target", "absent").assertStatus(2).errors();
    String savedBuild = errors.replaceFirst("(?s).*pass --target ", "").strip();

    assertThat(
            launcher.runCommand("replay", finding, "--target", savedBuild).assertStatus(1).errors())
        .doesNotContain("another build");
  }

  @Test
  void writesTheDiskThatTheCrashLeft() throws IOException {
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            steps: [{elect: A}, {write: 3}, {catch_up: B}, {crash: B}, {write: 9}, {snapshot: all}]
            """);

    String output =
        launcher.runCommand("replay", script, "--disk-output", "disks").assertStatus(0).errors();

    assertThat(output).contains("disks/B: at its last restart", "disks/A: at the end");
    assertThat(directory.resolve("disks/B/data/hard-state")).isNotEmptyFile();
    assertThat(directory.resolve("disks/B/data/snapshot")).isEmptyDirectory();
    assertThat(directory.resolve("disks/A/data/snapshot")).isNotEmptyDirectory();
    assertThat(
            launcher
                .runCommand("replay", script, "--disk-output", "disks")
                .assertStatus(2)
                .errors())
        .contains("is not empty");
  }
}
