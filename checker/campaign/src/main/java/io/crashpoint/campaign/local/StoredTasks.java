package io.crashpoint.campaign.local;

import io.crashpoint.campaign.task.CampaignTaskExecutor;
import io.crashpoint.campaign.task.TaskOutput;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.model.Verdict;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of a {@link ResumeLog} that the plan has not listed yet. A task with an error runs
 * again, since the error may be transient. The tasks that its merge led to stay valid only if it
 * then gives the same runs.
 */
final class StoredTasks {
  private final Map<Long, CampaignTaskExecutor.Execution> executionsByIndex = new HashMap<>();
  private final Map<Long, Long> errorDigestsByIndex = new HashMap<>();

  /** Takes the next {@code execution} of the log, which is no task of a series. */
  void addExecution(CampaignTaskExecutor.Execution execution) {
    SearchSummary summary = ((TaskOutput.Searched) execution.output()).summary();
    compareRepetition(summary);
    if (hasError(summary)) {
      errorDigestsByIndex.put(summary.taskIndex(), summary.totals().getCampaignDigest());
    } else {
      executionsByIndex.put(summary.taskIndex(), execution);
    }
  }

  /** Discards all tasks if {@code summary} differs from the stored one with an error. */
  void compareRepetition(SearchSummary summary) {
    Long storedDigest = errorDigestsByIndex.remove(summary.taskIndex());
    if (storedDigest != null && storedDigest != summary.totals().getCampaignDigest()) {
      discardExecutions();
    }
  }

  void discardExecutions() {
    executionsByIndex.clear();
  }

  CampaignTaskExecutor.@Nullable Execution removeExecution(long taskIndex) {
    return executionsByIndex.remove(taskIndex);
  }

  boolean isEmpty() {
    return executionsByIndex.isEmpty();
  }

  static boolean hasError(SearchSummary summary) {
    return summary.totals().getRunCount(Verdict.ERROR) > 0;
  }
}
