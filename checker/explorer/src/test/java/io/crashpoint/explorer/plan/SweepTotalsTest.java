package io.crashpoint.explorer.plan;

import static io.crashpoint.explorer.TestResults.createCrash;
import static io.crashpoint.explorer.TestResults.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunFeedback;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SweepTotalsTest {
  private static final int NODE_B = 1;

  /** Runs a sweep whose first profile has one crash point, on follower B. */
  private static CampaignTotals runSweep(String config, Verdict crashFreeVerdict) {

    List<CorpusCandidate> candidates =
        List.of(CorpusCandidate.createRequired(createCrash(NODE_B, Phase.FOLLOWER), 0));
    return TestResults.runSearch(
        config,
        task ->
            task.schedule().profileIndex() == 0 && task.schedule().faults().isEmpty()
                ? createResult(
                    task,
                    crashFreeVerdict,
                    List.of(),
                    crashFreeVerdict == Verdict.ERROR ? List.of() : candidates)
                : createResult(task, Verdict.PASS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"B", "all"})
  void passesIfEachNamedNodeHasACrashPoint(String nodes) {
    CampaignTotals totals =
        runSweep("sweep: {nodes: " + nodes + "}\nsteps: [settle]", Verdict.PASS);
    assertThat(totals.getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(totals.getSweepRows()).singleElement().extracting(SweepRow::runCount).isEqualTo(1L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[B, C] | for node C",
        "[A, B, C] | for node A or node C",
        "[B, leader] | for the leader"
      })
  void namesEachNodeWithoutACrashPoint(String nodes, String expectedEnding) {
    CampaignTotals totals =
        runSweep("sweep: {nodes: " + nodes + "}\nsteps: [settle]", Verdict.PASS);
    assertThat(totals.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(totals.listShortfalls())
        .singleElement()
        .asString()
        .contains("no crash point")
        .endsWith(expectedEnding);
  }

  @Test
  void namesAProfileWithoutACrashPoint() {
    CampaignTotals totals =
        runSweep(
            "sweep: {nodes: all}\nsteps: [settle]\nprofiles: [{name: first}, {name: second}]",
            Verdict.PASS);
    assertThat(totals.listShortfalls())
        .containsExactly("the sweep found no crash point in profile 'second'");
  }

  @ParameterizedTest
  @CsvSource({"ERROR", "VIOLATION"})
  void isIncompleteIfTheRunThatListsTheCrashPointsEndsEarly(Verdict verdict) {
    CampaignTotals totals = runSweep("sweep: {nodes: B}\nsteps: [settle]", verdict);
    assertThat(totals.getVerdict()).isEqualTo(verdict);
    assertThat(totals.listShortfalls())
        .singleElement()
        .asString()
        .contains("did not pass")
        .doesNotContain("no crash point");
  }

  @Test
  void exemptRefusalToStartDecidesACrashPoint() {
    String config =
        """
        sweep: {nodes: B}
        disk: {model: corrupt}
        steps: [{elect: A}, {write: 2}, {damage_disk: B}, {write: 2}]
        """;
    RunExecutor executor = TestTargets.createExecutor(TestTargets.CORRECT, config);
    CampaignTotals totals =
        TestResults.runSearch(config, task -> executor.executeRun(task, new SearchState()));
    assertThat(totals.getSweepRows()).anyMatch(row -> row.histories().isEmpty());
    assertThat(totals.listShortfalls()).isEmpty();
    assertThat(totals.getVerdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void sweepWithOnlyRefusedStartsIsNoPass() {
    String config =
        """
        seed: 2
        sweep: {nodes: B, phase: install}
        disk: {model: corrupt}
        steps: [{elect: A}, {write: 4}, {isolate: B}, {damage_disk: B}, {wait: 1s}, {write: 20},
          {change_voters: [A, B, D]}, {write: 4}, {snapshot: A}, {heal: B}, {catch_up: B}]
        """;
    RunExecutor executor = TestTargets.createExecutor(TestTargets.CORRECT, config);
    CampaignTotals totals =
        TestResults.runSearch(config, task -> executor.executeRun(task, new SearchState()));
    assertThat(totals.getSweepRows()).isNotEmpty().allMatch(row -> row.histories().isEmpty());
    assertThat(totals.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void phaseWithOnlyRefusedStartsIsNoPass() {
    CampaignTotals totals =
        executeSweep(
            TestTargets.CORRECT,
            """
        seed: 2
        sweep: {nodes: B, sample_percent: 10}
        disk: {model: corrupt}
        steps: [{elect: A}, {write: 4}, {isolate: B}, {damage_disk: B}, {wait: 1s}, {write: 20},
          {change_voters: [A, B, D]}, {write: 4}, {snapshot: A}, {heal: B}, {catch_up: B}]
        """);
    assertThat(totals.getSweepRows())
        .anyMatch(row -> !row.histories().isEmpty())
        .filteredOn(row -> row.address().phase() == Phase.INSTALL)
        .isNotEmpty()
        .allMatch(row -> row.histories().isEmpty());
    assertThat(totals.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lose_disk", "roll_back_disk"})
  void crashPointIsJudgedByItsOwnDiskIfAStepReplacesIt(String action) {
    String config =
        "sweep: {nodes: B, phase: follower}\nsteps: [{elect: A}, {wait: 1s}, {snapshot: B}, {%s: B}]"
            .formatted(action);
    LoadedTarget faulty =
        TestTargets.addStartHook(
            directory -> {
              try (Stream<Path> files = Files.walk(directory)) {
                if (files.anyMatch(file -> file.toString().matches(".*\\.snapshot.*\\.tmp"))) {
                  throw new IOException("incomplete snapshot");
                }
              }
            });

    assertThat(executeSweep(TestTargets.CORRECT, config).getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(executeSweep(faulty, config).listShortfalls())
        .singleElement()
        .asString()
        .contains("node B alone does not recover correctly", "snapshot");
  }

  private static CampaignTotals executeSweep(LoadedTarget target, String config) {
    RunExecutor executor = TestTargets.createExecutor(target, config);
    return TestResults.runSearch(config, task -> executor.executeRun(task, new SearchState()));
  }

  @Test
  void namesACrashPointWithoutRecoveryOrViolation() {
    List<CorpusCandidate> candidates =
        List.of(CorpusCandidate.createRequired(createCrash(NODE_B, Phase.FOLLOWER), 0));
    CampaignTotals totals =
        TestResults.runSearch(
            "sweep: {nodes: B}\nsteps: [settle]",
            task ->
                task.schedule().faults().isEmpty()
                    ? createResult(task, Verdict.PASS, List.of(), candidates)
                    : TestResults.createPass("seed", RunFeedback.NONE));
    assertThat(totals.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(totals.listShortfalls())
        .singleElement()
        .asString()
        .contains("neither a recovery nor a violation", "node B");
  }
}
