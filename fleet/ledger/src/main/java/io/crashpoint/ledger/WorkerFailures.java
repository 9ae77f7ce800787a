package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.Revision;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The failed attempts of each worker in one campaign, during one cycle. A worker cannot tell
 * whether a run or its machine has ended its executor. So the attempt that decides whether a run is
 * an error goes to the workers that have failed least.
 */
final class WorkerFailures {
  private final Transaction transaction;
  private final String campaignId;
  private final CampaignSchedule schedule;

  /** See {@link #loadFailureCounts}. */
  private @Nullable Map<String, Integer> failureCounts;

  WorkerFailures(Transaction transaction, String campaignId, CampaignSchedule schedule) {
    this.transaction = transaction;
    this.campaignId = campaignId;
    this.schedule = schedule;
  }

  void recordFailure(String workerId) throws SQLException {
    transaction.deferUpdate(
        "INSERT INTO worker_failure VALUES (?, ?, 1) ON CONFLICT (campaign_id, worker_id) DO UPDATE SET failure_count = worker_failure.failure_count + 1",
        campaignId,
        workerId);
    schedule.hasFailedAttempt = true;
    failureCounts = null;
  }

  /**
   * Halves the count of each of {@code workerIds}, but not to 0: a worker that fails only some
   * tasks must rank below one that fails none.
   */
  void recordResults(List<String> workerIds) throws SQLException {
    if (schedule.hasFailedAttempt) {
      transaction.deferRows(
          "UPDATE worker_failure SET failure_count = (failure_count + 1) / 2 WHERE (campaign_id, worker_id) IN (SELECT * FROM (VALUES %s) AS workers)",
          workerIds.stream().map(workerId -> new Object[] {campaignId, workerId}).toList());
      failureCounts = null;
    }
  }

  /** Returns the workers that may make the deciding attempt at {@code task}. */
  Set<String> selectDecidingWorkers(OpenTask task) throws SQLException {
    Map<String, Integer> ranks = new HashMap<>();
    loadFailureCounts()
        .forEach(
            (workerId, count) ->
                ranks.put(workerId, 2 * count + (workerId.equals(task.avoidedWorkerId) ? 1 : 0)));
    int minRank = ranks.values().stream().min(Integer::compare).orElse(0);
    Set<String> workerIds =
        ranks.keySet().stream()
            .filter(workerId -> ranks.getOrDefault(workerId, 0) == minRank)
            .collect(Collectors.toSet());
    Revision.StoredResult lastResult = schedule.lastResult;
    return lastResult != null && workerIds.contains(lastResult.workerId())
        ? Set.of(lastResult.workerId())
        : workerIds;
  }

  /**
   * Returns whether a failure on {@code workerId} is evidence against the task: that worker has
   * completed a task of the campaign, or every other one has failed too.
   */
  boolean isFailureConclusive(String workerId) throws SQLException {
    return loadFailureCounts().entrySet().stream()
            .allMatch(entry -> entry.getValue() > 0 || entry.getKey().equals(workerId))
        || transaction
            .queryFirst(
                "SELECT 1 FROM finished_task WHERE campaign_id = ? AND worker_id = ? AND state <> 'FAILED' LIMIT 1",
                row -> true,
                campaignId,
                workerId)
            .isPresent();
  }

  /**
   * Returns the count of each worker that is in contact, has no stalled task and has reported no
   * fault of its own. A task must not wait for any other.
   */
  private Map<String, Integer> loadFailureCounts() throws SQLException {
    if (failureCounts == null) {
      Map<String, Integer> counts = new HashMap<>();
      transaction.visitRows(
          """
          SELECT id, coalesce(failure_count, 0) FROM worker LEFT JOIN worker_failure ON campaign_id = ? AND worker_id = id
          WHERE checker_id = (SELECT checker_id FROM campaign WHERE id = ?) AND NOT stalled
          """,
          0,
          row -> counts.put(row.getString(1), row.getInt(2)),
          campaignId,
          campaignId);
      counts.keySet().removeAll(schedule.faultNumbersByWorker.keySet());
      failureCounts = counts;
    }
    return failureCounts;
  }
}
