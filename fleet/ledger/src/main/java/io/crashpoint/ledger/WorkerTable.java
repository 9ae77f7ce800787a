package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Transaction;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The workers that are in contact. A lease lasts as long as its worker's row. */
final class WorkerTable {
  static final long CONTACT_TIMEOUT_MILLIS = 15_000;

  /**
   * After an upgrade, the workers of a build that has had no coordinator for this long are deleted.
   */
  private static final long BUILD_TIMEOUT_MILLIS = 300_000;

  /** The workers of one Crashpoint build, on all coordinators. */
  record Totals(int workerCount, long freeThreadCount) {}

  private final Transaction transaction;
  private final String checkerId;
  private final long clockMillis;

  WorkerTable(Transaction transaction, String checkerId, long clockMillis) {
    this.transaction = transaction;
    this.checkerId = checkerId;
    this.clockMillis = clockMillis;
  }

  /** Returns those of {@code sessions} that are the newest request of their worker. */
  List<WorkerSession> saveContacts(List<WorkerSession> sessions) throws SQLException {
    int[] changedCounts =
        transaction.executeBatch(
            """
        INSERT INTO worker VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT (id) DO UPDATE
        SET sequence = excluded.sequence, free_thread_count = excluded.free_thread_count, seen_at = excluded.seen_at,
          stalled = excluded.stalled, result_campaign_id = coalesce(nullif(excluded.result_campaign_id, ''), worker.result_campaign_id)
        WHERE worker.sequence < excluded.sequence
        """,
            sessions.stream()
                .map(
                    session ->
                        new Object[] {
                          session.getWorkerId(),
                          checkerId,
                          session.request.sequence(),
                          session.countFreeThreads(),
                          clockMillis,
                          StalledTasks.isWorkerStalled(session.request),
                          findResultCampaignId(session)
                        })
                .toList());
    Map<String, WorkerSession> newest = new LinkedHashMap<>();
    for (int index = 0; index < changedCounts.length; index++) {
      if (changedCounts[index] == 1) {
        newest.put(sessions.get(index).getWorkerId(), sessions.get(index));
      } else {
        sessions.get(index).ignored = true;
      }
    }
    return List.copyOf(newest.values());
  }

  /** Returns the campaign of a result in the request of {@code session}, or an empty string. */
  private static String findResultCampaignId(WorkerSession session) {
    return session.request.completions().stream()
        .filter(completion -> completion.result() != null)
        .map(completion -> Transaction.sanitizeText(completion.lease().campaignId()))
        .findFirst()
        .orElse("");
  }

  /**
   * Deletes the workers that leave or are silent, and queues their tasks again. A heartbeat and the
   * answer before it may each have waited {@code delayMillis} in a coordinator.
   */
  void expireWorkers(List<WorkerSession> leaving, long delayMillis) throws SQLException {
    List<Object[]> leavingIds =
        leaving.stream().map(session -> new Object[] {session.getWorkerId()}).toList();
    transaction.executeBatch(
        "UPDATE open_task SET worker_id = '', stopping = FALSE, straggling = FALSE WHERE worker_id = ?",
        leavingIds);
    transaction.executeBatch("DELETE FROM worker WHERE id = ?", leavingIds);
    transaction.deferUpdate(
        "DELETE FROM worker WHERE (checker_id = ? AND seen_at < ?) OR checker_id IN (SELECT checker_id FROM clock WHERE ticked_at < (SELECT ticked_at FROM clock WHERE checker_id = ?) - ?)",
        checkerId,
        clockMillis - CONTACT_TIMEOUT_MILLIS - 2 * delayMillis,
        checkerId,
        BUILD_TIMEOUT_MILLIS);
    transaction.deferUpdate(
        "UPDATE open_task SET worker_id = '', stopping = FALSE, straggling = FALSE, expired_count = expired_count + 1 WHERE worker_id <> '' AND worker_id NOT IN (SELECT id FROM worker)");
  }

  /** Removes from {@code workerIds} the workers that are not in contact. */
  void removeExpiredIds(Set<String> workerIds) throws SQLException {
    workerIds.retainAll(
        Set.copyOf(
            transaction.queryByKeys(
                "id",
                "worker",
                "id = column1",
                row -> row.getString(1),
                workerIds.stream().map(id -> new Object[] {id}).toList())));
  }

  Totals countWorkers() throws SQLException {
    return transaction
        .queryFirst(
            "SELECT (SELECT count(*) FROM worker WHERE checker_id = ?), sum(free_thread_count) FROM worker WHERE checker_id = ? AND free_thread_count > 0",
            row -> new Totals(row.getInt(1), row.getLong(2)),
            checkerId,
            checkerId)
        .orElseThrow();
  }

  void saveFreeThreads(List<WorkerSession> sessions) throws SQLException {
    transaction.deferRows(
        "UPDATE worker SET free_thread_count = column1 FROM (VALUES %s) AS counts WHERE id = column2",
        sessions.stream()
            .filter(session -> !session.leases.isEmpty())
            .map(session -> new Object[] {session.countFreeThreads(), session.getWorkerId()})
            .toList());
  }
}
