package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.campaign.OutputDirectory;
import io.crashpoint.sandbox.TargetBundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class BaselineIT {
  /** Release 0.2.0 wrote this file. Do not edit it. */
  private static final Path EARLIER_FINDING =
      Launcher.ROOT.resolve("cli/src/test/resources/finding-0.2.0.yaml");

  private static final String NIGHT =
      "runs: 40\nfaults: {installs: 1, voter_changes: 1, io_errors: 0, lost_disk_percent: 0}\n";

  /** A campaign that passes on every mutant here, so that only the reruns can show a bug. */
  private static final String IDLE = "runs: 1\nsteps: [{write: 1}]\nstrategy: random\n";

  private static final String CRASH =
      Launcher.CURRENT_VERSION
          + """
      finding: {id: %s}
      scenario_seed: 1
      steps: [{elect: A}, {write: 4}]
      addressed_faults:
        - {node: B, phase: follower, role: %s, call: %s, occurrence: 2}
      """;

  @TempDir Path directory;

  @Test
  void interruptedCampaignKeepsTheBaselineInItsOutputDirectory() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("install-ignores-snapshot-voters");
    launcher.writeFile("night.yaml", NIGHT);
    launcher.writeFile("idle.yaml", IDLE);
    launcher
        .runCommand("check", "night.yaml", "--fail-fast", "--output", "out", "--library", mutant)
        .assertStatus(1);
    String firstRuns = Files.readString(directory.resolve("out/runs.ndjson"));
    // Leaves what a killed campaign leaves: moved reports, and no summary.
    try (OutputDirectory output = new OutputDirectory(directory.resolve("out"))) {
      output.startCampaign(List.of());
    }

    launcher
        .runCommand(
            "check", "idle.yaml", "--output", "out", "--baseline", "out", "--library", mutant)
        .assertStatus(1);

    assertThat(readStatuses(launcher, "out", "findings").values()).containsOnly("ongoing");
    assertThat(directory.resolve("out/previous/runs.ndjson")).hasContent(firstRuns);
  }

  /** With 300KB the file's own run stalls, and with 100KB only its variants do. */
  @ParameterizedTest
  @ValueSource(strings = {"300KB", "100KB"})
  void stallWithoutTheLoadSettingsIsNoFix(String snapshotSize) throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(
        "stall.yaml",
        Launcher.CURRENT_VERSION
            + """
        finding: {id: stall, rule: no-progress}
        scenario_seed: 1
        network: {bandwidth: 30KB}
        snapshot: {bytes: %s}
        library: {catch_up_election_timeouts: 10}
        steps: [{elect: A}, {write: 5}, {snapshot: all}, {settle_under_load: [A, B, D]}]
        """
                .formatted(snapshotSize));
    launcher.writeFile("idle.yaml", IDLE + "saved_findings: [stall.yaml]");

    Path library = Launcher.buildMutant("legal/fixed-catch-up-deadline");
    launcher.runCommand("replay", "stall.yaml", "--library", library).assertStatus(3);
    assertThat(
            launcher
                .runCommand("replay", "--bisect", "stall.yaml", "--library", library)
                .assertStatus(125)
                .output())
        .contains("'catch_up_election_timeouts' at 10000");
    launcher
        .runCommand("check", "idle.yaml", "--output", "out", "--library", library)
        .assertStatus(3);
    assertThat(directory.resolve("out/summary.json"))
        .content()
        .contains("'catch_up_election_timeouts' at 10000");
  }

  @Test
  void threeNightsAreReportedAsNewOngoingAndFixed() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config = launcher.writeFile("night.yaml", NIGHT);
    Path threeBugs =
        Launcher.buildMutant(
            "torn-tail-treated-as-fatal",
            "install-ignores-snapshot-voters",
            "snapshot-published-unsynced");
    Path oneBug = Launcher.buildMutant("install-ignores-snapshot-voters");

    launcher.runCommand("check", config, "--seed", 1, "--output", "night-1").assertStatus(0);
    launcher
        .runCommand(
            "check",
            config,
            "--seed",
            2,
            "--output",
            "night-2",
            "--baseline",
            "night-1",
            "--library",
            threeBugs)
        .assertStatus(1);
    Launcher.Result thirdNight =
        launcher
            .runCommand(
                "check",
                config,
                "--seed",
                3,
                "--output",
                "night-3",
                "--baseline",
                "night-2",
                "--library",
                oneBug)
            .assertStatus(1);

    Map<String, String> second = readStatuses(launcher, "night-2", "findings");
    assertThat(second.values()).containsOnly("new");
    assertThat(second.keySet())
        .anyMatch(id -> id.startsWith("wrong-voters"))
        .filteredOn(id -> !id.startsWith("wrong-voters"))
        .hasSizeGreaterThanOrEqualTo(2);
    assertThat(thirdNight.output()).contains("1 ongoing, 2 fixed");
    assertThat(readStatuses(launcher, "night-3", "earlier_findings"))
        .containsOnlyKeys(second.keySet());
    for (JsonNode finding : launcher.readSummary("night-3").get("earlier_findings")) {
      String id = finding.get("id").asText();
      // A fix may shift the timing, so that a scenario misses its fault and proves nothing.
      Launcher.Result replay =
          launcher.runCommand("replay", "night-2/findings/" + id + ".yaml", "--library", oneBug);
      String statusWithoutBug =
          replay.output().contains("was not injected") ? "not-reproduced" : "fixed";
      assertThat(finding.get("status").asText())
          .as(id)
          .isEqualTo(id.startsWith("wrong-voters") ? "ongoing" : statusWithoutBug);
      assertThat(Files.exists(directory.resolve("night-3/findings/" + id + ".yaml")))
          .as("%s stays in the baseline", id)
          .isNotEqualTo(finding.get("status").asText().equals("fixed"));
    }
    // Another seed may show the remaining bug under a further id, which is then new.
    assertThat(readStatuses(launcher, "night-3", "findings"))
        .containsValue("ongoing")
        .allSatisfy(
            (id, status) -> {
              assertThat(id).startsWith("wrong-voters");
              assertThat(status).as(id).isEqualTo(second.containsKey(id) ? "ongoing" : "new");
            });
  }

  @Test
  void movedBugIsOngoingAndUnreachedCrashPointIsNotFixed() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("ack-before-log-sync");
    Path probe =
        launcher.writeFile("probe.yaml", CRASH.formatted("none", "log/N.log", "data-sync"));
    String id =
        launcher
            .runCommand("replay", probe, "--library", mutant, "--json")
            .assertStatus(1)
            .parseOutput()
            .get("id")
            .asText();
    // Before the write nothing is lost; the bug shows one storage call later.
    Path moved = launcher.writeFile("saved/moved.yaml", CRASH.formatted(id, "log/N.log", "write"));
    Launcher.Result replayed =
        launcher.runCommand("replay", moved, "--library", mutant, "--json").assertStatus(1);
    assertThat(replayed.errors()).contains("own run passes, but a neighbouring crash point");
    assertThat(replayed.parseOutput().get("id").asText()).isEqualTo(id);
    launcher.runCommand("replay", moved).assertStatus(0);
    launcher.writeFile(
        "saved/unreached.yaml", CRASH.formatted("double-vote-000000", "no-such-file", "write"));
    Path config = launcher.writeFile("gate.yaml", IDLE + "saved_findings: saved");

    launcher.runCommand("check", config, "--library", mutant, "--output", "broken").assertStatus(1);
    assertThat(readStatuses(launcher, "broken", "earlier_findings"))
        .isEqualTo(Map.of(id, "ongoing", "double-vote-000000", "not-reproduced"));
    JsonNode finding = launcher.readSummary("broken").at("/findings/0");
    assertThat(
            launcher
                .runCommand(
                    "replay",
                    finding.get("seed").asText(),
                    "--config",
                    finding.get("config").asText(),
                    "--library",
                    mutant,
                    "--json")
                .parseOutput()
                .get("trace_digest"))
        .isEqualTo(finding.get("trace_digest"));

    assertThat(
            launcher.runCommand("check", config, "--output", "repaired").assertStatus(3).output())
        .contains("unreached.yaml did not test its finding");
    assertThat(readStatuses(launcher, "repaired", "earlier_findings"))
        .isEqualTo(Map.of(id, "fixed", "double-vote-000000", "not-reproduced"));

    Files.delete(directory.resolve("saved/unreached.yaml"));
    launcher.runCommand("check", config, "--output", "repaired").assertStatus(0);
  }

  @Test
  void unreproducedFindingIsRerunUntilItShowsAgain() throws IOException {
    Launcher launcher = new Launcher(directory);
    String id = "double-vote-000000";
    launcher.writeFile("idle.yaml", IDLE);
    launcher.writeFile(
        "first/summary.json",
        "{\"version\": 1, \"target\": \"raft\", \"findings\": [{\"id\": \"%s\"}]}".formatted(id));
    // A pass on the build that a finding names proves nothing.
    String buildId = TargetBundle.locate(Main.getHome(), "raft", List.of()).computeBuildId();
    launcher.writeFile(
        "first/findings/" + id + ".yaml",
        CRASH.formatted(id + ", build: " + buildId, "log/N.log", "data-sync"));

    launcher
        .runCommand("check", "idle.yaml", "--baseline", "first", "--output", "second")
        .assertStatus(0);

    assertThat(readStatuses(launcher, "second", "earlier_findings"))
        .isEqualTo(Map.of(id, "not-reproduced"));
    launcher
        .runCommand(
            "check",
            "idle.yaml",
            "--baseline",
            "second",
            "--library",
            Launcher.buildMutant("ack-before-log-sync"))
        .assertStatus(1);
  }

  @Test
  void muteGivesKnownViolationsUntilItExpires() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("ack-before-log-sync");
    String scenario = CRASH.formatted("none", "log/N.log", "data-sync") + "strategy: random\n";
    String id =
        launcher
            .runCommand(
                "replay", launcher.writeFile("probe.yaml", scenario), "--library", mutant, "--json")
            .parseOutput()
            .get("id")
            .asText();
    String mute = scenario + "muted: [{id: " + id + ", reason: fix in review, until: %s}]";

    assertThat(
            launcher
                .runCommand(
                    "check",
                    launcher.writeFile("active.yaml", mute.formatted("2999-01-01")),
                    "--library",
                    mutant)
                .assertStatus(4)
                .output())
        .contains("known-violations: ", "muted until 2999-01-01: fix in review");
    assertThat(directory.resolve("crashpoint-output/junit.xml"))
        .content()
        .contains("failures=\"0\"", "<skipped message=\"muted until");
    assertThat(
            launcher
                .runCommand(
                    "check",
                    launcher.writeFile("expired.yaml", mute.formatted("2020-01-01")),
                    "--library",
                    mutant)
                .assertStatus(1)
                .output())
        .contains("expired after 2020-01-01");
    assertThat(directory.resolve("crashpoint-output/junit.xml"))
        .content()
        .contains("failures=\"1\"");
  }

  @Test
  void unchangedFindingOfAnEarlierReleaseShowsItsBugAndNoFix() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("snapshot-published-unsynced");
    Path config = launcher.writeFile("gate.yaml", IDLE + "saved_findings: old.yaml");
    launcher.writeFile("old.yaml", Files.readString(EARLIER_FINDING));

    launcher.runCommand("replay", "old.yaml", "--library", mutant, "--bisect").assertStatus(1);
    launcher.runCommand("replay", "old.yaml", "--bisect").assertStatus(125);
    assertThat(launcher.runCommand("check", config, "--output", "old").assertStatus(3).output())
        .contains("another release recorded this run");
  }

  @Test
  void findingOfAnEarlierReleaseIsFixedOnlyOnceItsFileIsConfirmed() throws IOException {
    Launcher launcher = new Launcher(directory);
    // The recorded seed no longer reaches the fault, so its run could not pass.
    String text =
        Files.readString(EARLIER_FINDING).replaceFirst("scenario_seed: \\d+", "scenario_seed: 1");
    Path config = launcher.writeFile("gate.yaml", IDLE + "saved_findings: old.yaml");

    launcher.writeFile("old.yaml", text);
    assertThat(launcher.runCommand("check", config, "--output", "old").assertStatus(3).output())
        .contains("another release recorded this run", Launcher.CURRENT_VERSION.strip());
    launcher.runCommand("replay", "old.yaml", "--bisect").assertStatus(125);
    launcher.runCommand("replay", "old.yaml", "--snapshot-bytes", "3KB").assertStatus(3);
    launcher.writeFile("old.yaml", Launcher.CURRENT_VERSION + text);
    launcher.runCommand("check", config, "--output", "confirmed").assertStatus(0);

    assertThat(readStatuses(launcher, "old", "earlier_findings").values())
        .containsExactly("not-reproduced");
    assertThat(readStatuses(launcher, "confirmed", "earlier_findings").values())
        .containsExactly("fixed");
  }

  private static Map<String, String> readStatuses(
      Launcher launcher, String outputDirectory, String field) throws IOException {
    return launcher
        .readSummary(outputDirectory)
        .get(field)
        .valueStream()
        .collect(
            Collectors.toMap(
                finding -> finding.get("id").asText(), finding -> finding.get("status").asText()));
  }
}
