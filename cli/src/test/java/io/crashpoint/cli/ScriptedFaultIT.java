package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A script whose fault is not injected is inconclusive; a generated or guided run is not. */
class ScriptedFaultIT {
  private static final String SCRIPT = "steps: [{elect: A}, %s, {write: 3}]";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {crash: {nodes: B, at_call: 999}} | step 2 (crash: {nodes: B, at_call: 999}) injected no fault
          {crash: {nodes: B, at_call: 1, phase: install}} | before settle was only 0
          {crash: D} | step 2 (crash: D) injected no fault: none of its nodes was running
          {lose_disk: B}, {lose_disk: C} | step 3 (lose_disk: C) injected no fault: the lost disks B,C would be no minority
          """)
  void skippedFaultStepIsInconclusive(String steps, String expectedMessage) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script = launcher.writeFile("script.yaml", SCRIPT.formatted(steps));

    assertThat(launcher.runCommand("check", script, "--runs", 4).assertStatus(3).output())
        .contains(expectedMessage);
    assertThat(launcher.runCommand("replay", script).assertStatus(3).output())
        .contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          call: rename, occurrence: 9 | follower: rename hard-state #9) was not injected: the run never made
          call: rename, kind: short-write | that kind of call cannot fail
          """)
  void missingAddressedFaultIsNamed(String address, String expectedMessage) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            "steps: [{elect: A}]\naddressed_faults: [{node: B, phase: follower, role: hard-state, %s}]"
                .formatted(address));

    assertThat(launcher.runCommand("replay", script).assertStatus(3).output())
        .contains(expectedMessage);
  }

  @Test
  void optionalStepAndGuidedRunsPass() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            SCRIPT.formatted(
                "{crash: {nodes: B, at_call: 4}}, {crash: {nodes: C, at_call: 999, optional: true}}"));

    launcher.runCommand("check", script, "--runs", 200).assertStatus(0);
  }

  @Test
  void printedScenarioOfGeneratedRunHasTheSameResult() throws IOException {
    Launcher launcher = new Launcher(directory);
    // The generated lose_disk step injects no fault with one voter.
    Path config =
        launcher.writeFile(
            "config.yaml", "cluster: {voters: 1, spares: 0}\nfaults: {lost_disk_percent: 100}");
    launcher.runCommand("check", config, "--runs", 1, "--output", "out").assertStatus(0);
    JsonNode run = new ObjectMapper().readTree(directory.resolve("out/runs.ndjson").toFile());
    String scenario =
        launcher
            .runCommand("replay", run.get("seed").asText(), "--config", config, "--print-scenario")
            .output();

    Path printed = launcher.writeFile("printed.yaml", scenario);
    JsonNode replay =
        launcher.runCommand("replay", printed, "--json").assertStatus(0).parseOutput();
    assertThat(replay.get("trace_digest")).isEqualTo(run.get("trace_digest"));
    Path required = launcher.writeFile("required.yaml", scenario.replace(", optional: true", ""));
    launcher.runCommand("replay", required).assertStatus(3);
  }

  @Test
  void voterChangeThatTimesOutIsNoPass() throws IOException {
    Launcher launcher = new Launcher(directory);
    String script =
"""
cluster: {voters: 3, spares: 1}
steps: [{elect: A}, {isolate: B}, {write: 20}, %s, {wait: 2s}, {change_voters: [A, B, D]}]
""";

    launcher
        .runCommand("replay", launcher.writeFile("quorum.yaml", script.formatted("{heal: C}")))
        .assertStatus(0);
    assertThat(
            launcher
                .runCommand(
                    "replay", launcher.writeFile("none.yaml", script.formatted("{isolate: C}")))
                .assertStatus(3)
                .output())
        .contains("step 6 (change_voters: [A, B, D]) did not complete", "no node was leader");
  }
}
