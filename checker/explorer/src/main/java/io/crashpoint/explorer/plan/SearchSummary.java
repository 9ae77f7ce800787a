package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.FeatureCounts;
import io.crashpoint.explorer.RunResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SearchTask} returns. Only {@code followUps} grows with its runs.
 *
 * @param features the counts that it shares with later tasks
 * @param followUps runs that must be made, and for which it had no room
 */
public record SearchSummary(
    long taskIndex,
    long firstRunId,
    End end,
    CampaignTotals totals,
    FeatureCounts features,
    List<Discovery> discoveries,
    List<GeneratorReport> generators,
    List<PlannedRun> followUps) {
  /** Why a task ended. */
  public enum End {
    COMPLETED,
    /** Its host asked it to stop. */
    STOPPED,
    /** A run had a finding at which the campaign stops. */
    FINDING,
    /** A run did not end, and the search cannot continue beside its thread. */
    BLOCKED
  }

  /**
   * The coverage that one run added to its task's. No digest or plan depends on it; see {@link
   * RunFeedback#siteKeys}.
   *
   * @param seed null if the run does not suit the {@link Corpus}
   */
  public record Discovery(@Nullable String seed, long[] keys) {}

  /** Returns the summary of a task without a result: one error in run {@code runId}. */
  public static SearchSummary createError(
      SearchTask task, long runId, String seed, String message) {
    CampaignTotals totals = new CampaignTotals();
    totals.addResult(RunResult.createError(runId, seed, message));
    return new SearchSummary(
        task.index(),
        task.firstRunId(),
        End.STOPPED,
        totals,
        new FeatureCounts(),
        List.of(),
        List.of(),
        List.of());
  }
}
