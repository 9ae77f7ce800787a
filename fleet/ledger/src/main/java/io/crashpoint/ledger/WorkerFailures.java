package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.Revision;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntBiFunction;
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

  /** What shows that a worker's machine is healthy, strongest first. */
  private enum Evidence {
    /** Its newest result is of this campaign, and it has not failed since. */
    OWN_RESULT(0),
    /** It executes a task of this campaign, so it will soon have a result or a failure. */
    RUNNING_TASK(1),
    /** Like {@link #OWN_RESULT}, but of another campaign. */
    OTHER_RESULT(2),
    NONE(3);

    final int rank;

    Evidence(int rank) {
      this.rank = rank;
    }
  }

  private record Candidate(int failureCount, Evidence evidence) {}

  /** See {@link #loadCandidates}. */
  private @Nullable Map<String, Candidate> candidates;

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
    transaction.deferUpdate("UPDATE worker SET result_campaign_id = '' WHERE id = ?", workerId);
    schedule.hasFailedAttempt = true;
    candidates = null;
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
      candidates = null;
    }
  }

  /** Returns the workers that may make the deciding attempt at {@code task}. */
  Set<String> selectDecidingWorkers(OpenTask task) throws SQLException {
    Map<String, Candidate> workers = new HashMap<>(loadCandidates());
    retainLowest(
        workers,
        (workerId, worker) ->
            2 * worker.failureCount() + (workerId.equals(task.avoidedWorkerId) ? 1 : 0));
    Revision.StoredResult lastResult = schedule.lastResult;
    if (lastResult != null && workers.containsKey(lastResult.workerId())) {
      return Set.of(lastResult.workerId());
    }
    retainLowest(workers, (workerId, worker) -> worker.evidence().rank);
    return workers.keySet();
  }

  private static void retainLowest(
      Map<String, Candidate> workers, ToIntBiFunction<String, Candidate> rank) {
    int minRank =
        workers.entrySet().stream()
            .mapToInt(entry -> rank.applyAsInt(entry.getKey(), entry.getValue()))
            .min()
            .orElse(0);
    workers
        .entrySet()
        .removeIf(entry -> rank.applyAsInt(entry.getKey(), entry.getValue()) > minRank);
  }

  /**
   * Returns whether the failure of {@code attempt} on {@code workerId} is evidence against the
   * task: that worker has completed a task of the campaign, or every other one has failed too. A
   * late attempt needs only a result of any campaign, so that one run cannot end every busy
   * executor.
   */
  boolean isFailureConclusive(String workerId, int attempt) throws SQLException {
    return loadCandidates().entrySet().stream()
            .allMatch(
                entry -> entry.getValue().failureCount() > 0 || entry.getKey().equals(workerId))
        || (attempt >= OpenTask.MAX_INCONCLUSIVE_ATTEMPT
            && transaction
                .queryFirst(
                    "SELECT 1 FROM worker WHERE id = ? AND result_campaign_id <> ''",
                    row -> true,
                    workerId)
                .isPresent())
        || transaction
            .queryFirst(
                "SELECT 1 FROM finished_task WHERE campaign_id = ? AND worker_id = ? AND state <> 'FAILED' LIMIT 1",
                row -> true,
                campaignId,
                workerId)
            .isPresent();
  }

  /**
   * Returns each worker that is in contact, has no stalled task and has reported no fault of its
   * own. A task must not wait for any other. Deciding attempts are no evidence, or they would wait
   * for each other.
   */
  private Map<String, Candidate> loadCandidates() throws SQLException {
    if (candidates == null) {
      Map<String, Candidate> workers = new HashMap<>();
      transaction.visitRows(
          """
          SELECT id, coalesce(failure_count, 0),
            CASE WHEN result_campaign_id = ? THEN 'OWN_RESULT'
              WHEN id IN (SELECT worker_id FROM open_task WHERE campaign_id = ? AND failure_count < ?) THEN 'RUNNING_TASK'
              WHEN result_campaign_id <> '' THEN 'OTHER_RESULT' ELSE 'NONE' END
          FROM worker LEFT JOIN worker_failure ON campaign_id = ? AND worker_id = id
          WHERE checker_id = (SELECT checker_id FROM campaign WHERE id = ?) AND NOT stalled
          """,
          0,
          row ->
              workers.put(
                  row.getString(1),
                  new Candidate(row.getInt(2), Evidence.valueOf(row.getString(3)))),
          campaignId,
          campaignId,
          OpenTask.MAX_FAILURE_COUNT - 1,
          campaignId,
          campaignId);
      workers.keySet().removeAll(schedule.faultNumbersByWorker.keySet());
      candidates = workers;
    }
    return candidates;
  }
}
