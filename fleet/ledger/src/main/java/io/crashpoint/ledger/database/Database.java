package io.crashpoint.ledger.database;

import java.sql.SQLException;
import java.util.Optional;

/** A database with durable commits. */
public interface Database extends AutoCloseable {
  /** The statements of one transaction. */
  interface Work<T> {
    T runStatements(Transaction transaction) throws SQLException;
  }

  /** Opens a {@code jdbc:sqlite:FILE} or {@code jdbc:postgresql://HOSTS/DATABASE} URL. */
  static Database openUrl(String url) {
    if (url.startsWith(SqliteDatabase.URL_PREFIX)) {
      return new SqliteDatabase(url);
    }
    if (url.startsWith(PostgresUrl.PREFIX)) {
      return new PostgresDatabase(new PostgresUrl(url));
    }
    throw new IllegalArgumentException(
        "the database URL must start with jdbc:sqlite: or jdbc:postgresql://");
  }

  /** Returns a query that locks the ledger until the end of the transaction. */
  String getLockQuery();

  /** Returns how many transactions can be open at once. */
  default int getConnectionCount() {
    return 1;
  }

  /** Returns only after a durable commit; otherwise throws {@link LedgerException}. */
  <T> T runTransaction(Work<T> work);

  /** Like {@link #runTransaction}, but never at the same time as another such transaction. */
  default <T> T runLockedTransaction(Work<T> work) {
    return runTransaction(
        transaction -> {
          transaction.deferUpdate(getLockQuery());
          return work.runStatements(transaction);
        });
  }

  /**
   * Does the slow part of storing {@code content}, so that the transaction that follows is short.
   */
  default void stageValue(String hash, byte[] content) {}

  /** Returns the stored value with the SHA-256 {@code hash}, if that needs no transaction. */
  default Optional<byte[]> findLocalValue(String hash) {
    return Optional.empty();
  }

  /** Aborts the transactions of other processes that block one and have stopped sending. */
  default void abortStalledTransactions() {}

  @Override
  void close();
}
