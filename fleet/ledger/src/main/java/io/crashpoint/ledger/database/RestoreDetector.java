package io.crashpoint.ledger.database;

import java.sql.SQLException;

/**
 * Keeps the restore of a SQLite or PostgreSQL ledger from reviving a revoked token. The table
 * token_store identifies something that a copy of the ledger does not hold.
 */
public interface RestoreDetector {
  /** A replicated ledger is restored only by a program, which revokes the tokens itself. */
  RestoreDetector NONE = transaction -> {};

  /**
   * Revokes the tokens that a restore may have revived, and lets the next restore be detected. The
   * transaction must hold the ledger's lock.
   */
  void synchronizeTokens(Transaction transaction) throws SQLException;

  /** Returns the number of tokens that were valid. */
  static int revokeAllTokens(Transaction transaction) throws SQLException {
    int revokedCount =
        transaction.executeUpdate("UPDATE token SET revoked = TRUE WHERE NOT revoked");
    if (revokedCount > 0) {
      System.err.println(
          "note: revoked the teams' tokens ("
              + revokedCount
              + "), since a restored ledger may lack their revocation; replace them with `crashpoint fleet token create`");
    }
    return revokedCount;
  }
}
