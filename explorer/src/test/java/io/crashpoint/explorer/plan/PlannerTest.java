package io.crashpoint.explorer.plan;

import static io.crashpoint.explorer.TestResults.createResult;
import static io.crashpoint.explorer.TestResults.runCampaign;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.Signature;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.generation.FocusedRun;
import io.crashpoint.scenario.step.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  private static Planner createPlanner(String config) {
    return new Planner(TestResults.createCampaign(config));
  }

  private static RunResult createPass(RunTask task, long classHash, long stateHash) {
    CorpusCandidate candidate =
        new CorpusCandidate(
            new Signature(classHash, stateHash), TestResults.createCrash(0, Phase.FOLLOWER), 0);
    return createResult(task, Verdict.PASS, List.of(), List.of(candidate));
  }

  @Test
  void plansDistinctRunsInProportionToTheWeights() {
    Planner planner =
        createPlanner(
            "runs: 1000\nsearch: {guided_percent: 50, focused_percent: 0}\nprofiles: [{name: a, weight: 9}, {name: b}]");
    List<RunTask> tasks =
        runCampaign(planner, task -> createPass(task, task.runId() % 7, task.runId() + 100));
    assertThat(tasks.stream().map(RunTask::schedule)).hasSize(1000).doesNotHaveDuplicates();
    assertThat(planner.getTotals().getProfileRunCount(1)).isEqualTo(100);
    assertThat(planner.getTotals().getGuidedCount()).isBetween(300L, 600L);
    assertThat(planner.getTotals().getVerdict()).isEqualTo(Verdict.PASS);
  }

  @ParameterizedTest
  @CsvSource({"seed: 1, 700, 900", "strategy: random, 0, 0", "full_size: true, 0, 0"})
  void onlyTheDefaultStrategyFocusesSmallRuns(String config, long minimum, long maximum) {
    List<RunTask> tasks =
        runCampaign(
            createPlanner("runs: 1000\n" + config), task -> createResult(task, Verdict.PASS));
    assertThat(
            tasks.stream()
                .filter(task -> (task.schedule().seed() & FocusedRun.SEED_BIT) != 0)
                .count())
        .isBetween(minimum, maximum);
  }

  @ParameterizedTest
  @CsvSource({"seed: 1, false", "full_size: true, true"})
  void aVeryLongSmallRunGetsNoGuidedRun(String config, boolean expected) {
    Planner planner = createPlanner("runs: 500\n" + config);
    CorpusCandidate candidate =
        new CorpusCandidate(new Signature(7, 8), TestResults.createCrash(0, Phase.FOLLOWER), 0);
    runCampaign(
        planner, task -> createResult(task, Verdict.PASS, List.of(), List.of(candidate), 500_000));
    assertThat(planner.getTotals().getGuidedCount() > 0).isEqualTo(expected);
  }

  @Test
  void aFullSizeProfileStandsInUntilSmallRunsCanBeEnlarged() {
    Planner planner =
        createPlanner(
            "runs: 100\nsearch: {enlarged_percent: 20}\nprofiles: [{name: a, weight: 1000}, {name: b, full_size: true}]");
    runCampaign(planner, task -> createResult(task, Verdict.PASS));
    assertThat(planner.getTotals().getProfileRunCount(1)).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"99, INCONCLUSIVE", "5, PASS"})
  void anOpenEndedCampaignNeedsItsMinimumOfRuns(long minimum, Verdict expected) {
    Planner planner =
        new Planner(
            new Campaign(
                "raft", "build", ConfigReader.parse("test", "min_runs: " + minimum).withOpenEnd()));
    for (int round = 0; round < 20; round++) {
      planner.closeRound(
          planner.getOpenRounds().get(0).tasks().stream()
              .map(task -> createResult(task, Verdict.PASS))
              .toList());
    }
    assertThat(planner.isFinished()).isFalse();
    assertThat(planner.getTotals().getVerdict()).isEqualTo(expected);
  }

  @Test
  void withoutATimeLimitTheMinimumIsTheRunCount() {
    assertThat(runCampaign(createPlanner("min_runs: 30"), task -> createResult(task, Verdict.PASS)))
        .hasSize(30);
  }

  @Test
  void givesARepeatedSignatureOneRun() {
    Planner planner = createPlanner("runs: 500");
    runCampaign(planner, task -> createPass(task, 5, 6));
    assertThat(planner.getTotals().getGuidedCount()).isEqualTo(1);
    assertThat(planner.getTotals().getRecoveredStateCount()).isEqualTo(1);
  }

  @Test
  void runsARareClassBeforeACommonOne() {
    List<RunTask> tasks =
        runCampaign(
            createPlanner("runs: 400"),
            task -> createPass(task, task.runId() == 200 ? 77 : 5, task.runId() + 100));
    int round = tasks.get(200).round() + Option.ROUND_LAG.getDefaultValue().intValue();
    assertThat(
            tasks.stream()
                .filter(task -> task.round() >= round && task.originSignature() != 0)
                .findFirst()
                .orElseThrow()
                .originSignature())
        .isEqualTo(77);
  }

  @Test
  void doesNotRepeatAFixedScenario() {
    Planner planner = createPlanner("scenario_seed: 1\nsteps: [settle]");
    assertThat(runCampaign(planner, task -> createResult(task, Verdict.PASS))).hasSize(1);
    assertThat(planner.getTotals().getVerdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void isNoPassWithAnUndecidedRunOrAnOpenRoundOrAnEmptySweep() {
    Planner undecided = createPlanner("runs: 50");
    runCampaign(
        undecided,
        task -> createResult(task, task.runId() == 7 ? Verdict.INCONCLUSIVE : Verdict.PASS));
    assertThat(undecided.getTotals().getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(createPlanner("runs: 50").getTotals().getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    Planner sweep = createPlanner("sweep: {nodes: B}\nsteps: [settle]");
    runCampaign(sweep, task -> createResult(task, Verdict.PASS));
    assertThat(sweep.getTotals().listGaps()).singleElement().asString().contains("no crash point");
  }

  @ParameterizedTest
  @CsvSource({"REPEATED_VIOLATION,PASS", "CRASH_CONTEXT,INCONCLUSIVE"})
  void isAPassOnlyOnceADeferredViolationWasRepeated(
      Feature.Kind laterKind, Verdict expectedVerdict) {
    Planner planner = createPlanner("runs: 20");
    runCampaign(
        planner,
        task ->
            createResult(
                task,
                Verdict.PASS,
                List.of(
                    new Feature(
                        task.runId() == 0 ? Feature.Kind.DEFERRED_VIOLATION : laterKind, -5)),
                List.of()));
    assertThat(planner.getTotals().getVerdict()).isEqualTo(expectedVerdict);
  }

  @Test
  void refusesResultsOfAnotherRound() {
    Planner planner = createPlanner("runs: 50");
    List<RunResult> results =
        planner.getOpenRounds().get(1).tasks().stream()
            .map(task -> createResult(task, Verdict.PASS))
            .toList();
    assertThatThrownBy(() -> planner.closeRound(results)).hasMessageContaining("round 0");
  }
}
