package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks what a night adds to a campaign: scaled runs, library coverage and a corpus. */
@Tag("long")
class NightIT {
  @TempDir Path directory;

  private JsonNode checkCampaign(String config, String outputName, String... options)
      throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile("night.yaml", config);
    launcher
        .runCommand(
            Stream.concat(
                    Stream.of("check", "night.yaml", "--output", outputName), Stream.of(options))
                .toArray())
        .assertStatus(0);
    return launcher.readSummary(outputName);
  }

  @Test
  void smallRunsAreRepeatedAtFullSize() throws IOException {
    JsonNode summary = checkCampaign("runs: 40\nsearch: {enlarged_percent: 10}", "out");
    assertThat(summary.at("/runs/full_size").asInt()).isBetween(3, 4);
  }

  @Test
  void reportsTheSitesThatACampaignLeftUntested() throws IOException {
    JsonNode idle =
        checkCampaign("runs: 1\nstrategy: random\nsteps: [{write: 1}]", "idle")
            .get("library_coverage");
    assertThat(idle.at("/storage_calls/uncovered"))
        .hasSize(idle.at("/storage_calls/total").asInt());
    assertThat(idle.at("/storage_calls/uncovered").findValuesAsText("executed"))
        .contains("true", "false");
    assertThat(idle.at("/error_handlers/uncovered"))
        .hasSize(idle.at("/error_handlers/total").asInt());

    JsonNode searched = checkCampaign("runs: 30", "searched").get("library_coverage");
    assertThat(searched.at("/storage_calls/uncovered").findValuesAsText("method"))
        .doesNotContain("syncLastSegment");
    for (String kind : List.of("storage_calls", "error_handlers", "recovery_branches")) {
      assertThat(searched.get(kind).get("uncovered"))
          .hasSizeLessThan(idle.get(kind).get("uncovered").size());
    }
    assertThat(directory.resolve("idle/report.html"))
        .content()
        .contains("WriteAheadLog.syncLastSegment");
  }

  @Test
  void theNextNightStartsWithTheCorpus() throws IOException {
    checkCampaign("runs: 10", "first");
    Path file = directory.resolve("first/corpus.txt");
    List<String> corpus = Files.readAllLines(file).stream().skip(1).toList();
    Files.writeString(file, Files.readString(file).replace("\n", "\r\n") + "s1DamagedSeed\r\n");
    checkCampaign("runs: 20\nseed: 2", "second", "--baseline", "first");

    List<String> runs = Files.readAllLines(directory.resolve("second/runs.ndjson"));
    assertThat(corpus).hasSizeGreaterThan(3);
    for (int index = 0; index < corpus.size(); index++) {
      String seed = new ObjectMapper().readTree(runs.get(index)).get("seed").asText();
      assertThat(SeedToken.parse(seed).schedule())
          .isEqualTo(SeedToken.parse(corpus.get(index)).schedule().withOptionalFaults());
    }
  }

  @Test
  void theNextNightRepeatsTheScenariosThatExecuteChangedLines() throws IOException {
    String config = "runs: 100\nseed: 2\nsearch: {probes: 0}";
    checkCampaign("runs: 4", "first");
    checkCampaign(config, "same", "--baseline", "first");
    String library = Launcher.buildMutant("legal/leader-syncs-before-sending").toString();
    checkCampaign(config, "changed", "--baseline", "first", "--library", library);

    long seed = listSchedules("first").get(0).seed();
    assertThat(listSchedules("same"))
        .allMatch(schedule -> schedule.generation().timingVariant() == 0);
    assertThat(listSchedules("changed"))
        .filteredOn(schedule -> schedule.generation().timingVariant() != 0)
        .hasSizeGreaterThan(40)
        .allMatch(schedule -> schedule.seed() == seed);
  }

  @Test
  void aNewFindingSuspectsTheChangedMethod() throws IOException {
    checkCampaign("runs: 1\nstrategy: random\nsteps: [{write: 1}]", "first");
    Launcher launcher = new Launcher(directory);
    Path scenario =
        launcher.writeFile(
            "vote.yaml", "runs: 1\nstrategy: random\nsteps: [{elect: A}, {crash: A}]");
    Path mutant = Launcher.buildMutant("self-vote-not-durable");

    launcher
        .runCommand(
            "check", scenario, "--library", mutant, "--baseline", "first", "--output", "second")
        .assertStatus(1);

    assertThat(
            launcher.readSummary("second").at("/findings/0/suspected_locations/0/method").asText())
        .isEqualTo("encodeState");
  }

  private List<Schedule> listSchedules(String outputName) throws IOException {
    List<Schedule> schedules = new ArrayList<>();
    for (String line : Files.readAllLines(directory.resolve(outputName).resolve("runs.ndjson"))) {
      schedules.add(
          SeedToken.parse(new ObjectMapper().readTree(line).get("seed").asText()).schedule());
    }
    return schedules;
  }

  @Test
  void scalingSkipsAProfileThatCannotBeScaled() throws IOException {
    JsonNode summary =
        checkCampaign(
            """
        runs: 60
        search: {enlarged_percent: 10}
        profiles: [{name: periodic, weight: 4, snapshot: {interval: 25}}, {name: default, weight: 2}]
        """,
            "out");

    assertThat(summary.at("/runs/full_size").asInt()).isBetween(4, 6);
  }

  @Test
  void scalingWithoutASuitableProfileIsAUsageError() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "night.yaml", "{runs: 8, search: {enlarged_percent: 25}, network: {bandwidth: 1MB}}");

    launcher.runCommand("check", config).assertStatus(2);
  }
}
