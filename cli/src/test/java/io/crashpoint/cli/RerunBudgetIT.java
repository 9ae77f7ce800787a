package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.finding.RerunBudget;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.scenario.config.ConfigReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The other timings of a repaired finding end at a work budget, and report their progress. */
class RerunBudgetIT {
  private static final String FINDING =
      Launcher.CURRENT_VERSION
          + """
          finding: {id: repaired, rule: double-vote}
          scenario_seed: 1
          steps: [{write: 2}, {crash: B}, {restart: B}]
          """;

  private final List<String> progressLines = new ArrayList<>();

  private Optional<FindingRerun.Recurrence> findRecurrence(long maxWork) throws Exception {
    try (Build build = ScriptRuns.loadBuild("raft")) {
      return FindingRerun.findRecurrence(
          build, ConfigReader.parse("test", FINDING), new RerunBudget(maxWork, progressLines::add));
    }
  }

  @Test
  void tooFewVariantsShowNoFix() throws Exception {
    assertThat(findRecurrence(1).orElseThrow().description())
        .contains("the work budget allowed only 1 other timing");
  }

  @Test
  void enoughVariantsShowAFixAlthoughTheBudgetEndsThem() throws Exception {
    assertThat(findRecurrence(800_000)).isEmpty();
    assertThat(progressLines).hasSizeGreaterThan(10).last().asString().contains("100%");
  }
}
