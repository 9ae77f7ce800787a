package io.crashpoint.ledger.message;

import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a status shows of a campaign's newest merge. */
public record MergeSummary(
    CampaignProgress progress, @Nullable CampaignOutcome outcome, Map<String, Long> findingCounts) {
  /** Returns the form for lists, whose size does not depend on the number of findings. */
  public static MergeSummary summarizeMerge(
      CampaignProgress progress, @Nullable CampaignOutcome outcome) {
    return new MergeSummary(
        new CampaignProgress(
            progress.runCount(),
            progress.plannedRunCount(),
            progress.fullSizeRunCount(),
            progress.violatingRunCount(),
            progress.undecidedRunCount(),
            progress.recoveredStateCount(),
            progress.comparisonRunCount(),
            List.of()),
        outcome == null
            ? null
            : new CampaignOutcome(
                outcome.verdict(), outcome.headline(), List.of(), new TreeMap<>()),
        CampaignStatus.countFindings(progress));
  }
}
