package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Transaction;
import java.sql.SQLException;

/**
 * The clock of campaign.reported_at, campaign.retained_since and artifact.uploaded_at. It advances
 * only while cycles commit, and in bounded steps, so that a wrong wall clock deletes nothing. The
 * time 0 precedes every retention period.
 */
final class RetentionClock {
  /** An SQL expression for the current time in milliseconds. */
  static final String NOW = "(SELECT millis FROM retention_clock)";

  /** Exceeds the interval between two calls of {@link #advanceClock}. */
  private static final long MAX_STEP_MILLIS = 3_000;

  private RetentionClock() {}

  /** The transaction must hold the ledger's lock. */
  static void advanceClock(Transaction transaction) throws SQLException {
    long wallMillis = transaction.getTimeMillis();
    transaction.deferUpdate(
        "UPDATE retention_clock SET millis = millis + CASE WHEN ticked_at > ? THEN 0 WHEN ticked_at < ? THEN ? ELSE ? - ticked_at END, ticked_at = ?",
        wallMillis,
        wallMillis - MAX_STEP_MILLIS,
        MAX_STEP_MILLIS,
        wallMillis,
        wallMillis);
  }

  static long readMillis(Transaction transaction) throws SQLException {
    return transaction.queryFirst("SELECT " + NOW, row -> row.getLong(1)).orElseThrow();
  }
}
