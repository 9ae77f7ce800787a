package io.crashpoint.report;

import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.scenario.config.Policy;
import io.crashpoint.scenario.setting.ValueType;
import java.util.ArrayList;
import java.util.List;

/** The checks that follow from a campaign's counts alone. */
public final class TotalsChecks {
  private TotalsChecks() {}

  /** Checks that every run was completed and decided, and that the policy's minimums are met. */
  public static List<Check> listChecks(CampaignConfig config, CampaignTotals totals) {
    List<Check> checks = new ArrayList<>(List.of(checkRuns("runs", totals)));
    WorkloadCheck.findMissingWorkload(config, totals).ifPresent(checks::add);
    long completedCount = totals.getCompletedCount();
    long fullSizeCount = config.computeRequiredFullSizeCount(completedCount);
    if (fullSizeCount > 0) {
      checks.add(
          Check.createRequirement(
              "full size",
              totals.getFullSizeCount() >= fullSizeCount,
              Formats.formatCount(totals.getFullSizeCount(), "full-size run")
                  + ", "
                  + Formats.formatNumber(fullSizeCount)
                  + " required"));
    }
    List<ReachCount> required = listRequiredGoals(config, totals);
    int requiredCount = required.size();
    List<String> missing =
        required.stream()
            .filter(count -> count.runCount() < count.minimum())
            .map(ReachCount::describeShortfall)
            .toList();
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

  private record ReachCount(String name, long runCount, long minimum) {
    String describeShortfall() {
      return "%s was reached in %s instead of %s"
          .formatted(name, Formats.formatCount(runCount, "run"), Formats.formatNumber(minimum));
    }
  }

  private static List<ReachCount> listRequiredGoals(CampaignConfig config, CampaignTotals totals) {
    List<ReachCount> counts = new ArrayList<>();
    for (CoverageGoal goal : CoverageGoal.values()) {
      counts.add(
          new ReachCount(
              ValueType.formatName(goal),
              totals.getReachCount(goal),
              computeMinimum(config, totals, goal)));
    }
    config
        .policy()
        .workloadGoals()
        .forEach(
            (name, minimum) ->
                counts.add(
                    new ReachCount(
                        name,
                        totals.getWorkloadReachCount(name),
                        minimum.computeRunCount(totals.getCompletedCount()))));
    return counts.stream().filter(count -> count.minimum() > 0).toList();
  }

  /** Returns the number of runs that must have reached {@code goal}. */
  public static long computeMinimum(
      CampaignConfig config, CampaignTotals totals, CoverageGoal goal) {
    Policy.Minimum minimum = config.policy().goals().get(goal);
    if (minimum == null && !totals.isExempt(goal)) {
      minimum = config.policy().supportedGoals().get(goal);
    }
    return minimum == null ? 0 : minimum.computeRunCount(totals.getCompletedCount());
  }

  /** Checks that every run of {@code totals} was completed and decided. */
  public static Check checkRuns(String name, CampaignTotals totals) {
    List<String> shortfalls = new ArrayList<>(totals.listShortfalls());
    long errorCount = totals.getRunCount(Verdict.ERROR);
    long inconclusiveCount = totals.getRunCount(Verdict.INCONCLUSIVE);
    if (errorCount + inconclusiveCount > 0) {
      shortfalls.add(
          Formats.formatCount(errorCount, "error")
              + " and "
              + Formats.formatCount(inconclusiveCount, "inconclusive run")
              + ", the first because "
              + totals.getUndecidedExamples().get(0).message());
    }
    if (shortfalls.isEmpty()) {
      return new Check(
          name,
          Verdict.PASS,
          "completed and decided " + Formats.formatCount(totals.getCompletedCount(), "run"));
    }
    return new Check(
        name, errorCount > 0 ? Verdict.ERROR : Verdict.INCONCLUSIVE, String.join("; ", shortfalls));
  }
}
