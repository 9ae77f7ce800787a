package io.crashpoint.ledger;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.model.Verdict;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The finished batches. A batch moves from the queue to this table in one transaction and never
 * changes afterwards, so every reader plans the same rounds.
 *
 * <p>A row can be visible on a primary although no standby has it. So whatever is acknowledged or
 * planned from is read in a transaction that also writes: its commit waits for the standby to have
 * everything before it.
 */
public final class ResultTable {
  /** Completions with errors that are discarded before one is accepted as the batch's result. */
  private static final int MAX_RETRY_COUNT = 2;

  private static final int MAX_CONFLICT_COUNT = 20;
  private static final String INSERT_SQL =
      "INSERT INTO finished_batch (campaign_id, round_index, first_run_id, run_count, digest, results) VALUES (?, ?, ?, ?, ?, ?)";

  /** The stored results of a round: one element for each batch, in run id order. */
  public record StoredRound(List<byte[]> encodedBatches) {
    public List<RunResult> unpackResults() {
      return encodedBatches.parallelStream()
          .flatMap(batch -> Completion.unpackResults(batch).stream())
          .toList();
    }
  }

  /** A run that gave two different results. */
  public record Conflict(long runId, String seed) {}

  private final Database database;

  ResultTable(Database database) {
    this.database = database;
  }

  /**
   * Stores {@code completions} in one transaction, and returns their outcomes in the same order. A
   * stopped campaign gets no further result, because its report would not count it.
   */
  public List<CompletionOutcome> completeBatches(List<Completion> completions) {
    CompletionOutcome[] outcomes = new CompletionOutcome[completions.size()];
    Arrays.fill(outcomes, CompletionOutcome.RETRIED);
    List<Integer> indexes =
        IntStream.range(0, completions.size())
            .boxed()
            .filter(index -> !retryFailure(completions.get(index)))
            .sorted(Comparator.comparing(index -> completions.get(index).batch(), Batch.LOCK_ORDER))
            .toList();
    return database.runTransaction(
        transaction -> {
          transaction.queryFirst(database.getDialect().sharedLock(), row -> true);
          int[] deletedCounts =
              transaction.executeBatch(
                  "DELETE FROM pending_batch WHERE "
                      + Batch.CONDITION
                      + " AND (SELECT state FROM campaign WHERE id = campaign_id) = 'RUNNING'",
                  indexes.stream()
                      .map(index -> completions.get(index).batch().toParameters())
                      .toList());
          insertCompletions(
              transaction,
              IntStream.range(0, indexes.size())
                  .filter(position -> deletedCounts[position] == 1)
                  .mapToObj(position -> completions.get(indexes.get(position)))
                  .toList());
          for (int position = 0; position < indexes.size(); position++) {
            int index = indexes.get(position);
            outcomes[index] =
                deletedCounts[position] == 1
                    ? CompletionOutcome.STORED
                    : compareDuplicate(transaction, completions.get(index));
          }
          return List.of(outcomes);
        });
  }

  private boolean retryFailure(Completion completion) {
    return completion.hasErrors()
        && database.runTransaction(
                transaction ->
                    transaction.executeUpdate(
                        "UPDATE pending_batch SET failure_count = failure_count + 1 WHERE "
                            + Batch.CONDITION
                            + " AND failure_count < ?",
                        completion.batch().toParameters(MAX_RETRY_COUNT)))
            == 1;
  }

  private static void insertCompletions(Transaction transaction, List<Completion> completions)
      throws SQLException {
    transaction.executeBatch(
        INSERT_SQL,
        completions.stream()
            .map(
                completion ->
                    completion
                        .batch()
                        .toParameters(completion.digest(), completion.encodedResults()))
            .toList());
  }

  private static CompletionOutcome compareDuplicate(Transaction transaction, Completion completion)
      throws SQLException {
    Batch batch = completion.batch();
    Optional<Long> storedDigest =
        transaction.queryFirst(
            "UPDATE finished_batch SET acknowledgement_count = acknowledgement_count + 1 WHERE "
                + Batch.CONDITION
                + " RETURNING digest",
            row -> row.getLong(1),
            batch.toParameters());
    if (storedDigest.isEmpty()) {
      return CompletionOutcome.IGNORED;
    }
    if (storedDigest.get() == completion.digest()) {
      return CompletionOutcome.DUPLICATE;
    }
    List<RunResult> storedResults =
        Completion.unpackResults(
            transaction
                .queryFirst(
                    "SELECT results FROM finished_batch WHERE " + Batch.CONDITION,
                    row -> row.getBytes(1),
                    batch.toParameters())
                .orElseThrow());
    List<RunResult> results = Completion.unpackResults(completion.encodedResults());
    for (int index = 0; index < results.size(); index++) {
      RunResult stored = storedResults.get(index);
      RunResult result = results.get(index);
      if (stored.computeDigest() != result.computeDigest()
          && stored.verdict() != Verdict.ERROR
          && result.verdict() != Verdict.ERROR) {
        transaction.executeUpdate(
            "INSERT INTO conflict VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
            batch.campaignId(),
            stored.runId(),
            stored.seed());
        return CompletionOutcome.CONFLICT;
      }
    }
    return CompletionOutcome.IGNORED;
  }

  /**
   * Returns up to {@code maxRoundCount} consecutive rounds from {@code firstRoundIndex} that are
   * planned and have no pending batch.
   *
   * <p>The caller must have read every earlier round. If one of those is open again, the campaign
   * stops as {@link CampaignState#ROLLED_BACK}: a run that ended in an error may end otherwise when
   * it is repeated, and planners and workers hold rounds that were planned from the first result.
   */
  public List<StoredRound> readClosedRounds(
      String campaignId, int firstRoundIndex, int maxRoundCount) {
    return database.runTransaction(
        transaction -> {
          int closedCount =
              transaction
                  .queryFirst(
                      """
          SELECT coalesce((SELECT min(round_index) FROM pending_batch WHERE campaign_id = ?), planned_round_count), planned_round_count
          FROM campaign WHERE id = ?
          """,
                      row -> Math.min(row.getInt(1), row.getInt(2)),
                      campaignId,
                      campaignId)
                  .orElse(0);
          if (closedCount < firstRoundIndex) {
            // A deposed primary also lacks rounds, but it cannot commit this update.
            transaction.executeUpdate(
                "UPDATE campaign SET state = 'ROLLED_BACK' WHERE id = ? AND state = 'RUNNING'",
                campaignId);
          }
          List<StoredRound> rounds =
              Stream.generate(() -> new StoredRound(new ArrayList<>()))
                  .limit(Math.max(0, Math.min(closedCount - firstRoundIndex, maxRoundCount)))
                  .toList();
          if (!rounds.isEmpty()) {
            List<Long> endRunIds =
                transaction.queryRows(
                    "SELECT round_index, results, first_run_id + run_count FROM finished_batch WHERE campaign_id = ? AND round_index >= ? AND round_index < ? ORDER BY round_index, first_run_id",
                    row -> {
                      rounds
                          .get(row.getInt(1) - firstRoundIndex)
                          .encodedBatches()
                          .add(row.getBytes(2));
                      return row.getLong(3);
                    },
                    campaignId,
                    firstRoundIndex,
                    firstRoundIndex + rounds.size());
            long runCount = endRunIds.stream().reduce(0L, Math::max);
            transaction.executeUpdate(
                "UPDATE campaign SET write_count = write_count + 1, completed_run_count = CASE WHEN completed_run_count < ? THEN ? ELSE completed_run_count END WHERE id = ?",
                runCount,
                runCount,
                campaignId);
          }
          return rounds;
        });
  }

  /**
   * Returns the number of stored results from {@code firstRoundIndex} to before {@code
   * endRoundIndex}.
   */
  public long countResults(String campaignId, int firstRoundIndex, int endRoundIndex) {
    return database.runTransaction(
        transaction ->
            transaction
                .queryFirst(
                    "SELECT coalesce(sum(run_count), 0) FROM finished_batch WHERE campaign_id = ? AND round_index >= ? AND round_index < ?",
                    row -> row.getLong(1),
                    campaignId,
                    firstRoundIndex,
                    endRoundIndex)
                .orElseThrow());
  }

  /** Returns the first runs that gave two different results. */
  public List<Conflict> listConflicts(String campaignId) {
    return database.runTransaction(
        transaction ->
            transaction.queryRows(
                "SELECT run_id, seed FROM conflict WHERE campaign_id = ? ORDER BY run_id LIMIT ?",
                row -> new Conflict(row.getLong(1), row.getString(2)),
                campaignId,
                MAX_CONFLICT_COUNT));
  }

  /** Returns the stored results of a round, whether or not it is closed. */
  public StoredRound loadRound(String campaignId, int roundIndex) {
    return new StoredRound(
        database.runTransaction(
            transaction ->
                transaction.queryRows(
                    "SELECT results FROM finished_batch WHERE campaign_id = ? AND round_index = ? ORDER BY first_run_id",
                    row -> row.getBytes(1),
                    campaignId,
                    roundIndex)));
  }

  /**
   * For a campaign that runs in one process: deletes the rounds from {@code firstStaleRoundIndex},
   * and stores each of {@code rounds} as its round's only batch.
   */
  void replaceRounds(String campaignId, List<Completion> rounds, int firstStaleRoundIndex) {
    database.runTransaction(
        transaction -> {
          transaction.executeUpdate(
              "DELETE FROM finished_batch WHERE campaign_id = ? AND round_index >= ?",
              campaignId,
              firstStaleRoundIndex);
          transaction.executeBatch(
              "DELETE FROM finished_batch WHERE " + Batch.CONDITION,
              rounds.stream().map(round -> round.batch().toParameters()).toList());
          insertCompletions(transaction, rounds);
          return rounds.size();
        });
  }
}
