package io.crashpoint.ledger.database;

import java.sql.SQLException;

/**
 * The row of token_store names the cluster and the transaction that wrote it. A standby keeps both,
 * whereas the restore of a dump writes the row in another transaction.
 */
public final class PostgresRestoreDetector implements RestoreDetector {
  private static final String CLUSTER_PREFIX =
      "(SELECT system_identifier FROM pg_control_system()) || '/' || ";

  /** Accepts every schema version. */
  public static boolean isRestored(Transaction transaction) throws SQLException {
    return transaction
            .queryFirst("SELECT 1 WHERE to_regclass('token_store') IS NOT NULL", row -> true)
            .isPresent()
        && transaction
            .queryFirst(
                "SELECT 1 FROM token_store WHERE identity <> " + CLUSTER_PREFIX + "xmin::text",
                row -> true)
            .isPresent();
  }

  @Override
  public void synchronizeTokens(Transaction transaction) throws SQLException {
    if (isRestored(transaction)) {
      RestoreDetector.revokeAllTokens(transaction);
      transaction.executeUpdate("DELETE FROM token_store");
    }
    // The column xmin holds the low 32 bits of a transaction's id.
    transaction.executeUpdate(
        "INSERT INTO token_store SELECT "
            + CLUSTER_PREFIX
            + "(txid_current() % 4294967296) WHERE EXISTS (SELECT 1 FROM token) AND NOT EXISTS (SELECT 1 FROM token_store)");
  }
}
