package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.scenario.config.ConfigReader;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Settings at and past their limits are valid or an error, and never a violation. */
class ConfigurationIT {
  private static final String SCRIPT = "runs: 2\nstrategy: random\nsteps: [{write: 3}]\n";

  @TempDir Path directory;

  private Launcher.Result runCheck(Object target, String text) throws IOException {
    Launcher launcher = new Launcher(directory);
    return launcher.runCommand(
        "check", launcher.writeFile("config.yaml", text), "--target", target, "--threads", 1);
  }

  @Test
  void sizeWithAUnitReachesTheLibraryInBytes() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path file =
        launcher.writeFile("config.yaml", SCRIPT + "target: RAFT\nlibrary: {segment_bytes: 1KiB}");
    assertThat(launcher.runCommand("replay", file, "--print-scenario").output())
        .contains("segment_bytes: 1024\n");
    launcher.runCommand("replay", file).assertStatus(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "raft | library: {pipeline_depth: -1} | expected an integer from 1 to 4096",
        "raft | library: {pre_vote: maybe} | expected one of false, true",
        "raft | faults: {crashes: 5} | faults.crashes: has no effect beside steps",
        "kafka | require: {canary: ack-before-log-sync} | is no build of the library",
        "kafka | library: {metadata.log.segment.ms: soon} | expected an integer"
      })
  void invalidSettingIsAUsageError(String target, String text, String message) throws IOException {
    assertThat(runCheck(target, SCRIPT + text).assertStatus(2).errors()).contains(message);
  }

  @Test
  void invalidCombinationIsAnError() throws IOException {
    assertThat(
            runCheck("kafka", SCRIPT + "library: {controller.quorum.append.linger.ms: 100000}")
                .assertStatus(3)
                .output())
        .contains("at most 10 times clock.election_timeout");
  }

  @Test
  void valueWithoutATypeIsTriedBeforeTheCampaign() throws IOException {
    Path target = RaftVariantBundle.createBundle(directory, UntypedTarget.class);
    assertThat(
            runCheck(target, SCRIPT + "library: {pipeline_depth: [4, -1]}")
                .assertStatus(2)
                .errors())
        .contains("'pipeline_depth': with the value '-1' the target fails without any fault");
    runCheck(target, SCRIPT + "library: {pipeline_depth: 7}").assertStatus(0);
  }

  @Test
  void snapshotOfLargeValuesInSmallChunksIsNoStall() throws IOException {
    runCheck(
            "microraft",
            """
        runs: 1
        strategy: random
        traffic: {value_bytes: 1MiB}
        snapshot: {chunk_bytes: 64}
        steps: [{elect: A}, {isolate: B}, {write: 20}, {snapshot: A}]
        """)
        .assertStatus(0);
  }

  @Test
  void findingFileOfTheFirstReleaseReplaysButItsSeedIsRefused() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path file = Launcher.ROOT.resolve("cli/src/test/resources/finding-0.1.0.yaml");
    Path mutant = Launcher.buildMutant("snapshot-published-unsynced");
    JsonNode result =
        launcher
            .runCommand("replay", file, "--library", mutant, "--json")
            .assertStatus(1)
            .parseOutput();
    assertThat(result.findValue("rule").asText()).isEqualTo("cannot-restart");
    launcher.runCommand("replay", file).assertStatus(3);
    String seed = ConfigReader.read(file).finding().get("seed");
    assertThat(launcher.runCommand("replay", seed).assertStatus(2).errors())
        .contains("version 1 of the scenario generator");
  }
}
