package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ExplainIT {
  /**
   * The finding needs the writes, the snapshot and the crash, but not the first step or the skew.
   */
  private static final String SCENARIO =
      """
      version: 1
      scenario_seed: 1
      clock: {skew_percent: 5}
      library: {segment_bytes: 128}
      steps:
        - wait: 3ms
        - elect: A
        - write: 8
        - snapshot: B
        - wait: 20ms
        - crash: B
      """;

  @TempDir static Path directory;

  private static Launcher launcher;
  private static Path mutant;
  private static String output;

  @BeforeAll
  static void explainScenario() throws IOException {
    launcher = new Launcher(directory);
    mutant = Launcher.buildMutant("snapshot-published-unsynced");
    launcher.writeFile("scenario.yaml", SCENARIO);
    output =
        launcher
            .runCommand("explain", "scenario.yaml", "--library", mutant, "--output", "out")
            .assertStatus(0)
            .output();
  }

  @Test
  void listsTheNeededStepsAndRemovesTheOthers() {
    assertThat(output)
        .containsPattern("\nneeded +[1-9]\\d* of \\d+ +0 of \\d+ +step \\d: snapshot: B")
        .doesNotContain("undecided");
    assertThat(directory.resolve("out/finding.yaml"))
        .content()
        .doesNotContain("wait: 3ms")
        .contains("skew_percent: 0");
    launcher.runCommand("replay", "out/finding.yaml", "--library", mutant).assertStatus(1);
  }

  @Test
  void timelineHasSlicesThatNeverNestAndAFlowForEachReceivedMessage() throws IOException {
    List<JsonNode> events = readTimeline();

    assertThat(events)
        .extracting(event -> event.path("cat").asText())
        .contains("step", "fault", "message", "storage", "state");
    assertThat(
            events.stream()
                .filter(event -> hasPhase(event, "X"))
                .map(event -> event.get("ts").asDouble()))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(listFlowIds(events, "f")).isNotEmpty().isSubsetOf(listFlowIds(events, "s"));
  }

  @Test
  void replayStopsAtAnEventOfTheTimeline() throws IOException {
    long renameNumber =
        readTimeline().stream()
            .filter(event -> event.get("name").asText().matches("rename .*\\.snapshot\\.tmp"))
            .findFirst()
            .orElseThrow()
            .at("/args/event")
            .asLong();

    String stacks = replayUntil(renameNumber, "--disk-output", "renamed").assertStatus(3).output();

    assertThat(stacks)
        .containsPattern(
            "stopped at event "
                + renameNumber
                + ": B rename (?s).*\\(running\\)\n +at TemporaryFile");
    try (Stream<Path> files = Files.list(directory.resolve("renamed/B/data/snapshot"))) {
      assertThat(files.map(Path::toString)).singleElement().asString().endsWith(".snapshot.tmp");
    }
    assertThat(replayUntil(1_000_000).assertStatus(2).errors()).contains("the run has only");
  }

  @Test
  void findingThatDoesNotRecurHasNoExplanation() {
    String errors =
        launcher
            .runCommand("explain", "out/finding.yaml", "--time-limit", "3s", "--output", "fixed")
            .assertStatus(3)
            .errors();

    assertThat(errors).contains("did not recur");
    assertThat(directory.resolve("fixed/explanation.html")).doesNotExist();
  }

  @Test
  void refusesToReplaceItsInput() {
    assertThat(
            launcher
                .runCommand("explain", "out/finding.yaml", "--output", "out")
                .assertStatus(2)
                .errors())
        .contains("would be replaced");
  }

  private static Launcher.Result replayUntil(long eventNumber, Object... options) {
    return launcher.runCommand(
        Stream.concat(
                Stream.of(
                    "replay", "out/finding.yaml", "--library", mutant, "--until", eventNumber),
                Stream.of(options))
            .toArray());
  }

  private static List<JsonNode> readTimeline() throws IOException {
    return new ObjectMapper()
        .readTree(directory.resolve("out/timeline.json").toFile())
        .valueStream()
        .toList();
  }

  private static boolean hasPhase(JsonNode event, String phase) {
    return event.get("ph").asText().equals(phase);
  }

  private static List<String> listFlowIds(List<JsonNode> events, String phase) {
    return events.stream()
        .filter(event -> hasPhase(event, phase))
        .map(event -> event.get("id").asText())
        .toList();
  }
}
