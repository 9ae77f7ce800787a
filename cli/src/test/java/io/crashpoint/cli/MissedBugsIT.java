package io.crashpoint.cli;

import static io.crashpoint.cli.ScriptRuns.loadBuild;
import static io.crashpoint.cli.ScriptRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.RunOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Library bugs for which the checker needs a rule, or the default campaign a fault. */
@Tag("long")
class MissedBugsIT {
  @Test
  void reportsSnapshotRequestThatSucceedsBeforeItsEntriesAreDurable() {
    String script =
        """
        scenario_seed: 1,
        steps: [{elect: A}, {write: 3}, {wait: 1s}, {stall_disk: {nodes: C, duration: 20s}}, {write: 3},
          {wait: 200ms}, {snapshot: {nodes: C, wait: false}}, {wait: 100ms}, {crash: C}]
        """;
    assertThat(runScript(script).verdict()).isEqualTo(Verdict.PASS);

    RunOutcome outcome =
        runScript(
            script, Launcher.buildMutant("check-examples/snapshot-request-acknowledged-early"));

    assertThat(outcome.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.violation().message()).contains("a snapshot request had acknowledged");
  }

  @Test
  void reportsLeaderThatRefusesEveryLargeCommand() {
    String script = "steps: [{elect: A}, {write: 5}, {write_sized: {bytes: 3MiB}}]";
    assertThat(runScript(script).verdict()).isEqualTo(Verdict.PASS);

    RunOutcome outcome =
        runScript(script, Launcher.buildMutant("public-reports/raft-5/pending-byte-count-leaks"));

    assertThat(outcome.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.violation().message()).contains("of a size that the target declares");
  }

  @ParameterizedTest
  @CsvSource({
    "public-reports/raft-5/pending-byte-count-leaks, VIOLATION",
    "legal/large-commands-refused, PASS",
    "legal/retained-log-quota, PASS"
  })
  void judgesOnlyVoterThatRefusesLargeCommand(String patch, Verdict expectedVerdict) {
    String script =
        """
        cluster: {voters: 1},
        steps: [{write: 5}, {write_sized: {bytes: 3MiB, optional: true}}, {write_sized: {bytes: 3MiB, optional: true}}]
        """;

    assertThat(runScript(script, Launcher.buildMutant(patch)).verdict()).isEqualTo(expectedVerdict);
  }

  @Test
  void acceptsLibraryWhoseLeadersAllRefuseLargeCommands() {
    String script = "steps: [{elect: A}, {write: 5}, {write_sized: {bytes: 3MiB, optional: true}}]";

    assertThat(runScript(script, Launcher.buildMutant("legal/large-commands-refused")).verdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void acceptsLeaderThatRefusesLargeCommandsUntilASnapshot() {
    String script =
        """
        steps: [{elect: A}, {write_sized: {bytes: 3MiB}}, {write: 30}, {catch_up: all}, {snapshot: [B, C]},
          {write_sized: {bytes: 3MiB, optional: true}}]
        """;

    assertThat(runScript(script, Launcher.buildMutant("legal/retained-log-quota")).verdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void acceptsQuotaThatCountsEntriesRetainedBehindASnapshot() {
    String script =
        """
        scenario_seed: 2, library: {retained_entries: 40},
        steps: [{elect: A}, {isolate: C}, {write: 60}, {write_sized: {bytes: 3MiB}}, {write: 3}, {snapshot: A},
          {heal: C}, {catch_up: all}, {write_sized: {bytes: 3MiB, optional: true}}]
        """;

    assertThat(runScript(script, Launcher.buildMutant("legal/retained-log-quota")).verdict())
        .isEqualTo(Verdict.PASS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        scenario_seed: 1, library: {retained_entries: 2},
        steps: [{write: 5}, {write_sized: {bytes: 3MiB}}, {write_sized: {bytes: 3MiB, optional: true}}]
        """,
        """
        scenario_seed: 350895338437738, library: {retained_entries: 4}, traffic: {keys: 1, value_bytes: 30KB},
        steps: [{write: 7}, {write_sized: {bytes: 4146304, optional: true}}]
        """
      })
  void acceptsOnlyVoterWithLogQuota(String script) {
    String settings = "cluster: {voters: 1}, snapshot: {interval: 1}, ";
    Path library = Launcher.buildMutant("legal/retained-log-quota");

    assertThat(runScript(settings + script, library).verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void reportsRefusedSizeBelowAnotherLimit(@TempDir Path directory) throws IOException {
    String script =
        """
        scenario_seed: 1, library: {retained_entries: 10000},
        steps: [{elect: A}, {write: 5}, {write_sized: {bytes: 3MiB, optional: true}}]
        """;
    Path leak =
        Launcher.ROOT.resolve("mutants/public-reports/raft-5/pending-byte-count-leaks.patch");
    Files.writeString(
        directory.resolve("limited-leak.patch"),
        Files.readString(leak)
            .replace("(pendingBytes > 0", "(command.length > 4 << 20 || pendingBytes > 0"));
    Path mutant =
        Launcher.buildMutant(
            Launcher.ROOT.resolve("mutants").relativize(directory) + "/limited-leak");

    assertThat(runScript(script, mutant).verdict()).isEqualTo(Verdict.VIOLATION);
  }

  @Test
  void reportsRefusedSizeWithLongRetention() {
    String script =
        """
        scenario_seed: 1, library: {retained_entries: 10000},
        steps: [{elect: A}, {write: 5}, {write_sized: {bytes: 3MiB, optional: true}}]
        """;
    Path mutant = Launcher.buildMutant("public-reports/raft-5/pending-byte-count-leaks");

    assertThat(runScript(script, mutant).verdict()).isEqualTo(Verdict.VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scenario_seed: 1, network: {bandwidth: 730}, steps: [{write: 20}, {settle_under_load: [A, B, D, E]}]",
        """
        scenario_seed: 400049951638661, network: {bandwidth: 650}, traffic: {clients: 1, keys: 4, value_bytes: 8},
        snapshot: {bytes: 0, interval: 25}, clock: {skew_percent: 25},
        library: {max_batch_entries: 1, pipeline_depth: 1, pre_vote: false, retained_entries: 0},
        steps: [{elect: A}, {write: 5}, {change_learners: {learners: E, optional: true}}, check_steady_state]
        """
      })
  void reportsSaturatedLinkAsInconclusive(String script) {
    RunOutcome outcome = runScript(script);

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("network.bandwidth");
  }

  @Test
  void defaultCampaignShortensReadsOfSofaJraft() {
    assertThat(generateScenarios("sofajraft"))
        .extracting(scenario -> scenario.settings().getValue(EnvironmentSettings.SHORT_READS))
        .contains(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"microraft", "kafka", "sofajraft", "jgroups-raft"})
  void defaultCampaignChecksProgressUnderLoad(String target) {
    assertThat(generateScenarios(target))
        .flatExtracting(Scenario::steps)
        .hasAtLeastOneElementOfType(Step.SettleUnderLoad.class);
  }

  /** See journal/bugs/load-check-withdrawn-from-targets.md. */
  @Test
  void defaultCampaignOmitsLoadOnRatisBecauseOfOpenBug() {
    assertThat(generateScenarios("ratis"))
        .flatExtracting(Scenario::steps)
        .doesNotHaveAnyElementsOfTypes(Step.SettleUnderLoad.class);
  }

  private static List<Scenario> generateScenarios(String target) {
    try (Build build = loadBuild(target)) {
      CampaignConfig config = ConfigReader.parse("default.yaml", "{}");
      ScenarioFactory factory =
          new RunExecutor(build.createCampaign(config), build.target()).getScenarioFactory();
      return IntStream.range(0, 200)
          .mapToObj(seed -> factory.createScenario(Schedule.createFresh(0, seed)))
          .toList();
    }
  }
}
