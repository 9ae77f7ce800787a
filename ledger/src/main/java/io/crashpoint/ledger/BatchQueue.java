package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * The batches that have no result yet. A lease only avoids wasted work: results are deterministic,
 * so the first completion wins whether or not its lease has expired.
 */
public final class BatchQueue {
  /** While other work is left, a batch is leased again after this many lease durations. */
  private static final int BUSY_LEASE_FACTOR = 4;

  /** A batch's lease duration doubles with each of its second to fifth leases. */
  private static final int MAX_DOUBLING_COUNT = 4;

  /**
   * A batch to queue.
   *
   * @param leaseMillis the time after which an idle worker may run the batch again
   */
  public record PlannedBatch(Batch batch, long leaseMillis) {}

  private interface LeaseQuery {
    List<Batch> leaseBatches(int leaseFactor, int maxCount) throws SQLException;
  }

  private final Database database;
  private final String leaseSql;

  BatchQueue(Database database) {
    this.database = database;
    // A lease that starts in the future was granted before the clock was set back.
    leaseSql =
        """
        WITH chosen AS MATERIALIZED (
          SELECT round_index, first_run_id FROM pending_batch
          WHERE campaign_id = ? AND round_index >= ? AND round_index < ?
            AND leased_at NOT BETWEEN %1$s - lease_millis * ? AND %1$s + 1000
          ORDER BY round_index, first_run_id LIMIT ? %2$s)
        UPDATE pending_batch SET leased_at = %1$s, lease_count = lease_count + 1,
          lease_millis = lease_millis * CASE WHEN lease_count BETWEEN 1 AND %3$d THEN 2 ELSE 1 END
        WHERE campaign_id = ? AND (round_index, first_run_id) IN (SELECT * FROM chosen)
        RETURNING round_index, first_run_id, run_count, lease_count
        """
            .formatted(
                "(SELECT " + database.getDialect().currentMillis() + ")",
                database.getDialect().skipLocked(),
                MAX_DOUBLING_COUNT);
  }

  /**
   * Queues the batches of {@code roundCount} rounds from {@code firstRoundIndex}, unless another
   * coordinator has queued the first of them. Returns the number of rounds that are now planned.
   */
  public int publishRounds(
      String campaignId, int firstRoundIndex, int roundCount, List<PlannedBatch> batches) {
    return database.runTransaction(
        transaction -> {
          if (transaction.executeUpdate(
                  "UPDATE campaign SET planned_round_count = ? WHERE id = ? AND planned_round_count = ? AND state = 'RUNNING'",
                  firstRoundIndex + roundCount,
                  campaignId,
                  firstRoundIndex)
              == 1) {
            transaction.executeBatch(
                "INSERT INTO pending_batch (campaign_id, round_index, first_run_id, run_count, lease_millis) VALUES (?, ?, ?, ?, ?)",
                batches.stream()
                    .map(planned -> planned.batch().toParameters(planned.leaseMillis()))
                    .toList());
          }
          return transaction
              .queryFirst(
                  "SELECT planned_round_count FROM campaign WHERE id = ?",
                  row -> row.getInt(1),
                  campaignId)
              .orElse(0);
        });
  }

  /**
   * Ends the leases of {@code batches}, so that the next worker gets them and no retry is counted.
   */
  public void releaseBatches(List<Batch> batches) {
    updateBatches("leased_at = 0, lease_count = lease_count - 1", "leased_at > 0", batches);
  }

  /** Records the leases that a coordinator granted while it had no access to the ledger. */
  public void recordLeases(List<Batch> batches) {
    updateBatches(
        "leased_at = " + database.getDialect().currentMillis() + ", lease_count = 1",
        "lease_count = 0",
        batches);
  }

  private void updateBatches(String assignments, String condition, List<Batch> batches) {
    database.runTransaction(
        transaction ->
            transaction.executeBatch(
                "UPDATE pending_batch SET "
                    + assignments
                    + " WHERE "
                    + Batch.CONDITION
                    + " AND "
                    + condition,
                batches.stream()
                    .sorted(Batch.LOCK_ORDER)
                    .map(batch -> batch.toParameters())
                    .toList()));
  }

  /**
   * Returns the oldest batches before {@code endRoundIndex} that were never leased, at most {@code
   * maxCount}.
   */
  public List<Batch> listUnleasedBatches(
      String campaignId, int firstRoundIndex, int endRoundIndex, int maxCount) {
    return database.runTransaction(
        transaction ->
            transaction.queryRows(
                "SELECT round_index, first_run_id, run_count FROM pending_batch WHERE campaign_id = ? AND round_index >= ? AND round_index < ? AND lease_count = 0 ORDER BY round_index, first_run_id LIMIT ?",
                row -> new Batch(campaignId, row.getInt(1), row.getLong(2), row.getInt(3)),
                campaignId,
                firstRoundIndex,
                endRoundIndex,
                maxCount));
  }

  /**
   * Leases up to {@code batchCount} of the oldest batches in the rounds from {@code
   * firstRoundIndex} to before {@code endRoundIndex}. If too few are free, it fills up to {@code
   * idleCount} with batches whose lease has just expired, so that a straggler does not hold its
   * round open.
   */
  public List<Batch> leaseBatches(
      String campaignId, int firstRoundIndex, int endRoundIndex, int batchCount, int idleCount) {
    LongAdder retriedRunCount = new LongAdder();
    Transaction.RowMapper<Batch> mapper =
        row -> {
          retriedRunCount.add(row.getInt(4) == 2 ? row.getInt(3) : 0);
          return new Batch(campaignId, row.getInt(1), row.getLong(2), row.getInt(3));
        };
    return database.runTransaction(
        transaction -> {
          LeaseQuery query =
              (leaseFactor, maxCount) ->
                  transaction.queryRows(
                      leaseSql,
                      mapper,
                      campaignId,
                      firstRoundIndex,
                      endRoundIndex,
                      leaseFactor,
                      maxCount,
                      campaignId);
          List<Batch> batches = query.leaseBatches(BUSY_LEASE_FACTOR, batchCount);
          if (batches.size() < idleCount) {
            batches.addAll(query.leaseBatches(1, idleCount - batches.size()));
          }
          if (retriedRunCount.sum() > 0) {
            transaction.executeUpdate(
                "UPDATE campaign SET retried_run_count = retried_run_count + ? WHERE id = ?",
                retriedRunCount.sum(),
                campaignId);
          }
          batches.sort(Batch.LOCK_ORDER);
          return batches;
        });
  }
}
