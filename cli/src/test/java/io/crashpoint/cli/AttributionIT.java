package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class AttributionIT {
  private static final String CAMPAIGN =
      """
      runs: 24
      disk: {model: portable}
      faults: {io_errors: 0, lost_disk_percent: 0}
      """;

  @TempDir Path directory;

  private Launcher launcher;

  @BeforeEach
  void createLauncher() {
    launcher = new Launcher(directory);
  }

  private List<JsonNode> runCampaign(
      String config, Path library, String output, int expectedStatus, Object... options)
      throws IOException {
    Stream<Object> arguments =
        Stream.of(
            "check",
            launcher.writeFile(output + ".yaml", config),
            "--library",
            library,
            "--output",
            output);
    launcher
        .runCommand(Stream.concat(arguments, Stream.of(options)).toArray())
        .assertStatus(expectedStatus);
    return launcher.readSummary(output).get("findings").valueStream().toList();
  }

  private static String formatMutes(List<JsonNode> findings) {
    return findings.stream()
        .map(finding -> "{id: " + finding.get("id") + ", reason: known, until: 2999-01-01}")
        .collect(Collectors.joining(", ", "muted: [", "]\n"));
  }

  private static List<String> listTexts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }

  @Test
  void aNewBugWithAMutedSymptomIsNeitherMutedNorOngoing() throws IOException {
    Path oldBug = Launcher.buildMutant("ack-before-log-sync");
    List<JsonNode> known = runCampaign(CAMPAIGN, oldBug, "first", 1);
    String muted = CAMPAIGN + formatMutes(known);

    runCampaign(muted, oldBug, "same", 4);
    List<JsonNode> findings =
        runCampaign(
            muted,
            Launcher.buildMutant("ack-before-log-sync", "segment-rename-without-dir-sync"),
            "both",
            1,
            "--baseline",
            "first");

    assertThat(findings)
        .filteredOn(finding -> finding.get("id").asText().startsWith("unsynced-rename"))
        .isNotEmpty()
        .allMatch(finding -> !finding.get("muted").asBoolean())
        .allMatch(finding -> finding.get("status").asText().equals("new"))
        .flatMap(finding -> listTexts(finding.get("symptoms")))
        .containsAnyElementsOf(listTexts(known.get(0).get("symptoms")));
    assertThat(findings)
        .filteredOn(finding -> finding.get("muted").asBoolean())
        .isNotEmpty()
        .allMatch(finding -> finding.get("status").asText().equals("ongoing"));
    assertThat(findings)
        .filteredOn(finding -> finding.get("repair").asText().startsWith("a directory sync"))
        .flatMap(finding -> finding.get("suspected_locations").valueStream().limit(3).toList())
        .anyMatch(location -> location.get("method").asText().equals("createSegment"));
    for (String line : Files.readAllLines(directory.resolve("both/runs.ndjson"))) {
      JsonNode run = new ObjectMapper().readTree(line);
      if (run.get("verdict").asText().equals("violation")) {
        assertThat(listTexts(run.get("finding_ids")))
            .isNotEmpty()
            .isSubsetOf(findings.stream().map(finding -> finding.get("id").asText()).toList());
      }
    }
  }

  @Test
  void aFrequentFindingIsMaskedWhetherOrNotItIsMuted() throws IOException {
    Path mutant = Launcher.buildMutant("ack-before-log-sync");
    runCampaign(
        CAMPAIGN + formatMutes(runCampaign(CAMPAIGN, mutant, "first", 1)), mutant, "second", 4);
    Path config = directory.resolve("second.yaml");

    assertThat(launcher.readSummary("second").get("campaign_digest"))
        .isEqualTo(launcher.readSummary("first").get("campaign_digest"));
    JsonNode runs = launcher.readSummary("second").get("runs");
    assertThat(runs.get("masked").asInt()).isPositive();
    assertThat(runs.get("inconclusive").asInt() + runs.get("errors").asInt()).isZero();
    JsonNode run =
        new ObjectMapper()
            .readTree(
                Files.readAllLines(directory.resolve("second/runs.ndjson")).stream()
                    .filter(line -> line.contains("\"masked\":true") && line.contains("\"pass\""))
                    .findFirst()
                    .orElseThrow());

    String scenario =
        launcher
            .runCommand(
                "replay",
                run.get("seed").asText(),
                "--config",
                config,
                "--library",
                mutant,
                "--print-scenario")
            .output();
    assertThat(scenario).contains("masks: [");
    Path file = launcher.writeFile("masked.yaml", scenario);
    assertThat(
            launcher
                .runCommand("replay", file, "--library", mutant, "--json")
                .parseOutput()
                .get("trace_digest"))
        .isEqualTo(run.get("trace_digest"));
  }

  @Test
  void anUnsyncedWriteKeepsItsIdThroughADiskRollback() throws IOException {
    Path mutant = Launcher.buildMutant("snapshot-published-unsynced");
    List<String> ids = new ArrayList<>();

    for (String rollback : List.of("", "{copy_disk: B}, {roll_back_disk: B}, {catch_up: B},")) {
      Path scenario =
          launcher.writeFile(
              "scenario.yaml",
              "steps: [{elect: A}, {write: 2}, {catch_up: B}, {snapshot: B}, %s {crash: B}]"
                  .formatted(rollback));
      Launcher.Result result =
          launcher.runCommand("replay", scenario, "--library", mutant, "--json").assertStatus(1);
      ids.add(result.parseOutput().get("id").asText());
    }

    assertThat(ids.get(1)).startsWith("unsynced-write-").isEqualTo(ids.get(0));
  }

  @Test
  void aMuteOutlastsEditsAndNeedsNoEarlierOutput() throws IOException {
    List<JsonNode> known =
        runCampaign(CAMPAIGN, Launcher.buildMutant("self-vote-not-durable"), "first", 1);
    Path edited =
        Launcher.buildMutant(
            "self-vote-not-durable",
            "legal/commit-index-not-persisted",
            "legal/leader-syncs-before-sending");
    String id = known.get(0).get("id").asText();

    List<JsonNode> findings = runCampaign(CAMPAIGN + formatMutes(known), edited, "second", 4);

    assertThat(findings).extracting(finding -> finding.get("id").asText()).contains(id);
    assertThat(
            launcher
                .runCommand(
                    "replay", "first/findings/" + id + ".yaml", "--library", edited, "--json")
                .parseOutput()
                .get("id")
                .asText())
        .isEqualTo(id);
  }

  @Test
  void failFastShrinksNoMutedFinding() throws IOException {
    String config =
        "runs: 1\nsearch: {probes: 200}\nsteps: [{wait: 1s}, {wait: 1s}, {wait: 1s}, {wait: 1s}, {elect: A}, {write: 20}]\n";
    Path mutant = Launcher.buildMutant("ack-before-log-sync");
    List<JsonNode> shrunk = runCampaign(config, mutant, "first", 1);

    List<JsonNode> muted =
        runCampaign(config + formatMutes(shrunk), mutant, "muted", 4, "--fail-fast");

    assertThat(muted.get(0).get("step_count").asInt())
        .isGreaterThan(shrunk.get(0).get("step_count").asInt());
  }

  @Test
  void aSymptomIdIsRefusedAsAMuteAndAttributedAfreshAsAFinding() throws IOException {
    Path mutant = Launcher.buildMutant("ack-before-log-sync");
    JsonNode finding = runCampaign(CAMPAIGN, mutant, "first", 1, "--fail-fast").get(0);
    String id = finding.get("id").asText();
    Path file = directory.resolve("first/findings/" + id + ".yaml");
    String symptomId =
        launcher
            .runCommand("replay", file, "--library", mutant, "--json")
            .parseOutput()
            .get("symptom")
            .asText();
    launcher.writeFile("saved/old.yaml", Files.readString(file).replace(id, symptomId));

    List<JsonNode> findings =
        runCampaign(
            "runs: 1\nsteps: [{write: 1}]\nstrategy: random\nsaved_findings: saved",
            mutant,
            "second",
            1);

    assertThat(findings)
        .extracting(rerun -> rerun.get("id").asText() + " " + rerun.get("status").asText())
        .containsExactly(id + " ongoing");
    Path oldMute =
        launcher.writeFile(
            "old.yaml", "muted: [{id: " + symptomId + ", reason: known, until: 2999-01-01}]");
    assertThat(launcher.runCommand("check", oldMute).assertStatus(2).errors())
        .contains(symptomId, "To upgrade");
  }

  @Test
  void windowsOfOneBugAreOneGroupAndNeedNoPowerLoss() throws IOException {
    // The first repeated request shortens a segment, and the later ones delete segments.
    String config =
        """
        sweep: {nodes: B, phase: follower}
        library: {segment_bytes: 256}
        steps:
          - elect: A
          - write: 1
          - block: {from: [B, C], to: A}
          - burst: {count: 1, nodes: A}
          - wait: 20ms
          - redeliver: {nodes: B, count: 4}
          - wait: 20ms
          - burst: {count: 12, nodes: A}
          - wait: 20ms
          - redeliver: {nodes: B, count: 12}
          - wait: 20ms
        """;
    List<JsonNode> findings =
        runCampaign(config, Launcher.buildMutant("overlap-truncated-then-rewritten"), "out", 1);

    assertThat(findings)
        .filteredOn(finding -> finding.get("rule").asText().equals("durable-entry-lost"))
        .hasSizeGreaterThan(1)
        .allMatch(finding -> finding.get("group").equals(findings.get(0).get("group")))
        .allMatch(finding -> finding.get("disk_model").asText().equals("process"));
  }
}
