package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** The workers and coordinators that were alive in the last {@link #CONTACT_TIMEOUT_MILLIS}. */
public final class MemberTable {
  public static final long CONTACT_TIMEOUT_MILLIS = 10_000;

  private final Database database;
  private final String currentMillis;
  private final String aliveCondition;

  MemberTable(Database database) {
    this.database = database;
    currentMillis = database.getDialect().currentMillis();
    aliveCondition = "abs(%s - seen_at) < %d".formatted(currentMillis, CONTACT_TIMEOUT_MILLIS);
  }

  /**
   * Records that a coordinator and workers are alive, and returns the sorted ids of the
   * coordinators that are.
   *
   * @param campaignIdsByWorker sorted, so that concurrent calls lock rows in one order
   */
  public List<String> saveContacts(
      String coordinatorId, SortedMap<String, String> campaignIdsByWorker) {
    String upsertSql =
        "INSERT INTO member VALUES (?, ?, ?, %s) ON CONFLICT (id) DO UPDATE SET campaign_id = excluded.campaign_id, seen_at = excluded.seen_at"
            .formatted(currentMillis);
    List<Object[]> rows = new ArrayList<>();
    rows.add(new Object[] {coordinatorId, "coordinator", ""});
    campaignIdsByWorker.forEach(
        (workerId, campaignId) -> rows.add(new Object[] {workerId, "worker", campaignId}));
    return database.runTransaction(
        transaction -> {
          transaction.executeBatch(upsertSql, rows);
          transaction.executeUpdate(
              "DELETE FROM member WHERE id IN (SELECT id FROM member WHERE NOT %s %s)"
                  .formatted(aliveCondition, database.getDialect().skipLocked()));
          return transaction.queryRows(
              "SELECT id FROM member WHERE kind = 'coordinator' ORDER BY id",
              row -> row.getString(1));
        });
  }

  public void deleteWorker(String workerId) {
    database.runTransaction(
        transaction -> transaction.executeUpdate("DELETE FROM member WHERE id = ?", workerId));
  }

  /** Returns the number of workers by campaign id; idle workers have the empty id. */
  public Map<String, Integer> countWorkers() {
    return database
        .runTransaction(
            transaction ->
                transaction.queryRows(
                    "SELECT campaign_id, count(*) FROM member WHERE kind = 'worker' AND "
                        + aliveCondition
                        + " GROUP BY campaign_id",
                    row -> Map.entry(row.getString(1), row.getInt(2))))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
