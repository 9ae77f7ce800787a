package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.scenario.config.ConfigReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** -Dcrashpoint.replayJavaHome=DIR replays on another JDK than the one that found the violation. */
@Tag("long")
class ReplayIT {
  private static final String OUTPUT = "it's a $(directory)";
  private static final String JAVA_HOME =
      System.getProperty("crashpoint.replayJavaHome", System.getProperty("java.home"));

  @TempDir static Path directory;
  private static Launcher launcher;
  private static Path mutant;
  private static String checkOutput;
  private static JsonNode finding;

  @BeforeAll
  static void findViolation() throws IOException {
    launcher = new Launcher(directory);
    mutant = Launcher.buildMutant("ack-before-log-sync");
    checkOutput =
        launcher
            .runCommand(
                "check", "--library", mutant, "--fail-fast", "--threads", 2, "--output", OUTPUT)
            .assertStatus(1)
            .output();
    finding = launcher.readSummary(OUTPUT).at("/findings/0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-XX:+UseSerialGC -XX:ActiveProcessorCount=1 -Duser.language=tr -Duser.country=TR -Duser.timezone=Asia/Kathmandu",
        "-XX:+UseG1GC -XX:ActiveProcessorCount=7 -Duser.language=ar -Duser.country=EG -Dfile.encoding=ISO-8859-1",
        "-XX:+UseZGC -Xmx1g -XX:+UnlockExperimentalVMOptions -XX:hashCode=2 -Duser.timezone=Pacific/Kiritimati"
      })
  void seedAndFileReplayInAnotherJvm(String javaOptions) throws IOException {
    Launcher other =
        new Launcher(directory, Map.of("JAVA_OPTS", javaOptions, "JAVA_HOME", JAVA_HOME));
    for (String source :
        List.of(
            finding.get("seed").asText(),
            OUTPUT + "/findings/" + finding.get("id").asText() + ".yaml")) {
      Launcher.Result result =
          other.runCommand("replay", source, "--library", mutant, "--json").assertStatus(1);
      assertThat(result.parseOutput().get("trace_digest")).isEqualTo(finding.get("trace_digest"));
      assertThat(result.errors()).isEmpty();
    }
  }

  @Test
  void explainsWhatTheLibraryDidAfterAnIoError() throws IOException {
    Path script =
        launcher.writeFile(
            "read-error.yaml",
            """
        runs: 1
        library: {segment_bytes: 128}
        steps: [{elect: A}, {write: 12}, {snapshot: B}, {wait: 200ms}, {crash: B}]
        addressed_faults:
          - {node: B, incarnation: 2, phase: recovery, role: snapshot/N.snapshot, call: open, occurrence: 1, kind: eio}
        """);
    Path library = Launcher.buildMutant("invented-bugs/unreadable-snapshot-deleted-at-recovery");

    assertThat(launcher.runCommand("replay", script, "--library", library).assertStatus(1).output())
        .containsSubsequence(
            "I/O error", "failed    open data/snapshot/", "then      delete data/snapshot/");
  }

  @Test
  void printedCommandReplaysInAShellWithTheSameExplanation() {
    assertThat(checkOutput).contains(finding.get("replay").asText());
    String output =
        launcher
            .runProcess(List.of("bash", "-c", finding.get("replay").asText()))
            .assertStatus(1)
            .output();

    String explanation = output.substring(0, output.indexOf("  replay "));
    // Only check ranks the suspects.
    assertThat(checkOutput.replaceFirst("(?ms)^  suspect .*?(?=^  passes with )", ""))
        .contains(explanation);
    assertThat(explanation)
        .containsSubsequence(
            "violation[durable-entry-lost]",
            "  signature   unsynced-write of log/N.log",
            "promise",
            "node",
            "  crash ",
            "after",
            "(WriteAheadLog.java:",
            " | ",
            "  lost ",
            "expected",
            "actual",
            "steps",
            "disk model");
  }

  @Test
  void missingSyncIsTracedToTheWriteLongBeforeTheCrash() throws IOException {
    Path scenario =
        launcher.writeFile(
            "late.yaml", "steps: [{write: 2}, {snapshot: B}, {write: 4}, {crash: B}]");

    assertThat(
            launcher
                .runCommand(
                    "replay",
                    scenario,
                    "--library",
                    Launcher.buildMutant("snapshot-published-unsynced"))
                .assertStatus(1)
                .output())
        .containsSubsequence(
            "  lost ",
            ".snapshot: 0 bytes long",
            "unsynced  write data/snapshot/",
            "(SnapshotWriter.java:");
  }

  @Test
  void findingThatDoesNotRecurOnItsOwnBuildIsNoPass() throws IOException {
    String build = ConfigReader.read(getFindingFile()).finding().get("build");
    Path file =
        launcher.writeFile(
            "edited.yaml",
            "finding: {rule: double-vote, build: '" + build + "'}\nsteps: [{write: 1}]");

    assertThat(launcher.runCommand("replay", file, "--library", mutant).assertStatus(3).output())
        .startsWith("inconclusive: the finding did not recur");
    launcher.runCommand("replay", file, "--library", mutant, "--config", file).assertStatus(3);
    launcher.runCommand("replay", file, "--library", mutant, "--bisect").assertStatus(125);
    Launcher.Result checked =
        launcher.runCommand(
            "check", file, "--library", mutant, "--runs=1", "--strategy=random", "--output=edited");
    assertThat(checked.assertStatus(3).output()).contains("the finding did not recur");
  }

  @Test
  void findingWithAnotherNumberOfChunksIsNoPass() throws IOException {
    Path file =
        launcher.writeFile(
            "one-chunk.yaml",
            Launcher.CURRENT_VERSION
                + "finding: {id: a}\nsnapshot: {bytes: 1KB, chunk_bytes: 4KB}\nsteps: [settle]");

    launcher.runCommand("replay", file, "--snapshot-bytes", "8MB").assertStatus(0);
    assertThat(
            launcher
                .runCommand("replay", file, "--snapshot-bytes", "20MB")
                .assertStatus(3)
                .output())
        .contains("chunks of a snapshot from 1 to 2");
  }

  @Test
  void findingThatRecursOnlyWithAnotherTimingIsNoPass() throws IOException {
    Path file =
        launcher.writeFile(
            "retimed.yaml",
            Launcher.CURRENT_VERSION
                + """
 finding: {id: durable-entry-lost-000001, rule: durable-entry-lost}
 scenario_seed: 1
 steps: [{elect: A}, {write: 4}]
 addressed_faults: [{node: B, phase: follower, role: log/N.log, call: write, occurrence: 1}]
 """);

    assertThat(launcher.runCommand("replay", file, "--library", mutant).assertStatus(3).output())
        .contains("a neighbouring crash point breaks its rule");
    launcher.runCommand("replay", file).assertStatus(0);
  }

  /** Release 0.2.0 shipped such a file, which has no header, as a finding. */
  @Test
  void recordedRunOfAnotherReleaseIsNoPass() throws IOException {
    launcher.writeFile("script.yaml", "scenario_seed: 1\nsteps: [{write: 1}]");
    launcher.runCommand("replay", "script.yaml").assertStatus(0);
    String recording =
        launcher.runCommand("replay", "script.yaml", "--print-scenario").assertStatus(0).output();
    launcher.runCommand("replay", launcher.writeFile("current.yaml", recording)).assertStatus(0);

    Path earlier =
        launcher.writeFile("earlier.yaml", recording.replace(Launcher.CURRENT_VERSION, ""));

    assertThat(launcher.runCommand("replay", earlier).assertStatus(3).output())
        .startsWith("inconclusive: the finding did not recur, but another release recorded");
  }

  private static Path getFindingFile() {
    return directory.resolve(OUTPUT + "/findings/" + finding.get("id").asText() + ".yaml");
  }

  @Test
  void fixedLibraryPassesAndIsNamedAsAnotherBuild() {
    assertThat(launcher.runCommand("replay", finding.get("seed").asText()).assertStatus(0).errors())
        .contains("another build");
  }

  @Test
  void campaignDigestDoesNotDependOnThreadsOrJvm() throws IOException {
    Path config =
        launcher.writeFile(
            "small.yaml", "runs: 120\nsearch: {focused_percent: 50, guided_percent: 25}");
    launcher.runCommand("check", config, "--threads", 1, "--output", "one").assertStatus(0);
    new Launcher(
            directory,
            Map.of(
                "JAVA_OPTS",
                "-XX:+UseG1GC -XX:TieredStopAtLevel=1 -Duser.language=tr",
                "JAVA_HOME",
                JAVA_HOME))
        .runCommand("check", config, "--threads", 8, "--output", "eight")
        .assertStatus(0);

    assertThat(launcher.readSummary("one").at("/runs/guided").asLong()).isPositive();
    assertThat(launcher.readSummary("one").at("/recent_growth/event_sequences").asLong())
        .isPositive();
    assertThat(launcher.readSummary("eight").get("generators"))
        .isNotEmpty()
        .isEqualTo(launcher.readSummary("one").get("generators"));
    assertThat(launcher.readSummary("eight").get("campaign_digest"))
        .isEqualTo(launcher.readSummary("one").get("campaign_digest"));
    assertThat(directory.resolve("eight/runs.ndjson"))
        .hasSameTextualContentAs(directory.resolve("one/runs.ndjson"));
  }
}
