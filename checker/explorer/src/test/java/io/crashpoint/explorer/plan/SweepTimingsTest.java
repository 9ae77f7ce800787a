package io.crashpoint.explorer.plan;

import static io.crashpoint.explorer.TestResults.createCrash;
import static io.crashpoint.explorer.TestResults.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.step.Phase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SweepTimingsTest {
  private static final String SWEEP = "sweep: {nodes: B}\nsteps: [settle]\n";

  private final List<Long> crashFreeSeeds = new ArrayList<>();
  private final List<Long> crashedSeeds = new ArrayList<>();

  /**
   * Each run without a crash lists one crash point, and the first {@code failureCount} of them end
   * with {@code failureVerdict}.
   */
  private CampaignTotals runSweep(
      String config, int failureCount, Verdict failureVerdict, Verdict crashVerdict) {
    return TestResults.runSearch(
        config,
        task -> {
          if (!task.schedule().faults().isEmpty()) {
            crashedSeeds.add(task.schedule().computeTimingSeed());
            return createResult(task, crashVerdict);
          }
          crashFreeSeeds.add(task.schedule().computeTimingSeed());
          return createResult(
              task,
              crashFreeSeeds.size() <= failureCount ? failureVerdict : Verdict.PASS,
              List.of(),
              List.of(CorpusCandidate.createRequired(createCrash(1, Phase.FOLLOWER), 0)));
        });
  }

  @ParameterizedTest
  @CsvSource({"VIOLATION", "INCONCLUSIVE"})
  void sweepsTheFirstPassingTimingAndKeepsEarlierVerdicts(Verdict verdict) {
    CampaignTotals totals = runSweep(SWEEP, 2, verdict, Verdict.PASS);

    assertThat(crashFreeSeeds).hasSize(3).doesNotHaveDuplicates();
    assertThat(crashedSeeds).containsExactly(crashFreeSeeds.get(0), crashFreeSeeds.get(2));
    assertThat(totals.listShortfalls()).isEmpty();
    assertThat(totals.getRunCount(verdict)).isEqualTo(2);
    assertThat(totals.getVerdict()).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource({"'', INCONCLUSIVE, 8", "'', ERROR, 1", "'scenario_seed: 5', VIOLATION, 1"})
  void isIncompleteIfNoTimingPasses(String extraConfig, Verdict verdict, int expectedRunCount) {
    CampaignTotals totals = runSweep(SWEEP + extraConfig, Integer.MAX_VALUE, verdict, Verdict.PASS);

    assertThat(crashFreeSeeds).hasSize(expectedRunCount);
    assertThat(crashedSeeds).containsExactly(crashFreeSeeds.get(0));
    assertThat(totals.listShortfalls()).singleElement().asString().contains("did not pass");
  }

  @Test
  void isIncompleteIfTheRunCountExcludesTheRetry() {
    CampaignTotals totals = runSweep(SWEEP + "runs: 1", 1, Verdict.INCONCLUSIVE, Verdict.PASS);

    assertThat(totals.listShortfalls()).singleElement().asString().contains("stopped after 1 run");
  }

  @Test
  void retriesNoRunWithACrash() {
    runSweep(SWEEP, 0, Verdict.PASS, Verdict.VIOLATION);

    assertThat(crashFreeSeeds).hasSize(1).isEqualTo(crashedSeeds);
  }
}
