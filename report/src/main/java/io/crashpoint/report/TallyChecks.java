package io.crashpoint.report;

import io.crashpoint.explorer.Tally;
import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.config.CampaignConfig;
import io.crashpoint.simulator.config.Policy;
import io.crashpoint.simulator.engine.Situation;
import io.crashpoint.simulator.scenario.ValueType;
import java.util.ArrayList;
import java.util.List;

/** The checks that follow from a campaign's counts alone. */
public final class TallyChecks {
  private TallyChecks() {}

  /** Checks that every run was completed and decided, and that the policy's minimums are met. */
  public static List<Check> listChecks(CampaignConfig config, Tally tally) {
    List<Check> checks = new ArrayList<>(List.of(checkRuns("runs", tally)));
    long completedCount = tally.getCompletedCount();
    long fullSizeCount = config.policy().fullSizeRuns().computeRunCount(completedCount);
    if (fullSizeCount > 0) {
      checks.add(
          Check.createRequirement(
              "full size",
              tally.getFullSizeCount() >= fullSizeCount,
              Formats.formatCount(tally.getFullSizeCount(), "full-size run")
                  + ", "
                  + Formats.formatNumber(fullSizeCount)
                  + " required"));
    }
    List<String> missing = new ArrayList<>();
    int requiredCount = 0;
    for (Situation situation : Situation.values()) {
      long minimum = computeMinimum(config, tally, situation);
      requiredCount += minimum > 0 ? 1 : 0;
      if (tally.getReachCount(situation) < minimum) {
        missing.add(
            ValueType.formatName(situation)
                + " was reached in "
                + Formats.formatCount(tally.getReachCount(situation), "run")
                + " instead of "
                + Formats.formatNumber(minimum));
      }
    }
    if (requiredCount > 0) {
      checks.add(
          Check.createRequirement(
              "situations",
              missing.isEmpty(),
              missing.isEmpty()
                  ? "reached " + Formats.formatCount(requiredCount, "required situation")
                  : String.join("; ", missing)));
    }
    return checks;
  }

  /** Returns the number of runs that must have reached {@code situation}. */
  public static long computeMinimum(CampaignConfig config, Tally tally, Situation situation) {
    Policy.Minimum minimum = config.policy().situations().get(situation);
    return minimum == null ? 0 : minimum.computeRunCount(tally.getCompletedCount());
  }

  /** Checks that every run of {@code tally} was completed and decided. */
  public static Check checkRuns(String name, Tally tally) {
    List<String> gaps = new ArrayList<>(tally.listGaps());
    long errorCount = tally.getRunCount(Verdict.ERROR);
    long inconclusiveCount = tally.getRunCount(Verdict.INCONCLUSIVE);
    if (errorCount + inconclusiveCount > 0) {
      gaps.add(
          Formats.formatCount(errorCount, "error")
              + " and "
              + Formats.formatCount(inconclusiveCount, "inconclusive run")
              + ", the first because "
              + tally.getUndecidedExamples().get(0).message());
    }
    if (gaps.isEmpty()) {
      return new Check(
          name,
          Verdict.PASS,
          "completed and decided " + Formats.formatCount(tally.getCompletedCount(), "run"));
    }
    return new Check(
        name, errorCount > 0 ? Verdict.ERROR : Verdict.INCONCLUSIVE, String.join("; ", gaps));
  }
}
