package io.crashpoint.explorer.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.StateKey;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequiredRunsTest {
  private static RunResult createPass(RunTask run) {
    return TestResults.createResult(run, Verdict.PASS);
  }

  @Test
  void scriptWithASmallWeightIsRun() {
    CampaignTotals totals =
        TestResults.runSearch(
            "runs: 10\nprofiles: [{name: a, weight: 10000}, {name: b, steps: [settle]}]",
            RequiredRunsTest::createPass);

    assertThat(totals.getProfileRunCount(1)).isEqualTo(1);
    assertThat(totals.getVerdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void generatedProfileWithASmallWeightIsRun() {
    CampaignTotals totals =
        TestResults.runSearch(
            "runs: 10\nprofiles: [{name: a, weight: 10000}, {name: b}]",
            RequiredRunsTest::createPass);

    assertThat(totals.getProfileRunCount(1)).isEqualTo(1);
    assertThat(totals.getVerdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void generatedProfileThatExceedsTheRunCountPreventsAPass() {
    CampaignTotals totals =
        TestResults.runSearch(
            "runs: 1\nprofiles: [{name: a}, {name: b}]", RequiredRunsTest::createPass);

    assertThat(totals.listShortfalls())
        .containsExactly("the scenario of profile 'b' was never run");
  }

  @Test
  void scenarioThatExceedsTheRunCountPreventsAPass() {
    CampaignTotals totals =
        TestResults.runSearch(
            "runs: 1\nscenario_seed: 1\nsteps: [settle]\nprofiles: [{name: a}, {name: b}]",
            RequiredRunsTest::createPass);

    assertThat(totals.listShortfalls())
        .containsExactly("the scenario of profile 'b' was never run");
  }

  @Test
  void corpusAlternatesWithFreshRunsUnderATimeLimit() {
    String seed = new SeedToken(0, 0, Schedule.createFresh(0, 1)).toString();
    CampaignConfig config =
        ConfigReader.parse("test", "seed: 1").withOpenEnd().withCorpus(List.of(seed, seed));

    assertThat(new SearchPlan().startSearch(config))
        .flatMap(SearchTask::givenRuns)
        .map(run -> run.classKey() == 0)
        .containsExactly(true, false, true, false);
  }

  @Test
  void zeroCrashesTurnGuidedCrashesOff() {
    CorpusCandidate crash =
        new CorpusCandidate(new StateKey(7, 8), TestResults.createCrash(0, Phase.FOLLOWER), 0);

    CampaignTotals totals =
        TestResults.runSearch(
            "runs: 200\nfaults: {crashes: 0}\nsteps: [settle]",
            run -> TestResults.createResult(run, Verdict.PASS, List.of(), List.of(crash)));

    assertThat(totals.getGuidedCount()).isZero();
  }

  @Test
  void scaledShareIsMetWithoutASuitableSmallRun() {
    CampaignTotals totals =
        TestResults.runSearch(
            "runs: 40\nsearch: {enlarged_percent: 10}",
            run -> TestResults.createPass(run, run.schedule().scaled()));

    assertThat(totals.getFullSizeCount()).isEqualTo(4);
  }
}
