package io.crashpoint.ledger.database;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteConfig;

/**
 * One connection to a SQLite file. It uses a rollback journal, so that between two transactions
 * that file alone holds every commit. A write-ahead log would keep commits in a second file.
 */
final class SqliteDatabase implements Database {
  static final String URL_PREFIX = "jdbc:sqlite:";
  private static final String CLOCK_QUERY = "SELECT CAST(unixepoch('subsec') * 1000 AS BIGINT)";

  private final String location;
  private final Connection connection;

  SqliteDatabase(String url) {
    location = url.substring(URL_PREFIX.length()).replaceFirst("\\?.*", "");
    SQLiteConfig config = new SQLiteConfig();
    config.setBusyTimeout(10_000);
    config.setGetGeneratedKeys(false);
    try {
      SqliteLibrary.loadLibrary();
      connection = config.createConnection(url);
      Transaction statements = new Transaction(connection, false, CLOCK_QUERY);
      statements
          .queryFirst("PRAGMA database_list", row -> row.getString("file"))
          .filter(file -> !file.isEmpty())
          .ifPresent(SqliteDatabase::restrictAccess);
      // EXTRA also syncs the deletion of the journal, which is the commit.
      statements.executeUpdate("PRAGMA synchronous = EXTRA");
      String mode =
          statements
              .queryFirst("PRAGMA journal_mode = DELETE", row -> row.getString(1))
              .orElseThrow();
      if (!mode.equals("delete")) {
        connection.close();
        throw new NotDurableException(
            "commits to "
                + location
                + " are not durable: journal_mode is "
                + mode
                + ", expected delete; name a file");
      }
    } catch (SQLException exception) {
      throw new LedgerException(location, exception);
    }
  }

  /** The journal inherits the permissions of {@code databaseFile}. */
  private static void restrictAccess(String databaseFile) {
    try {
      Files.setPosixFilePermissions(
          Path.of(databaseFile), PosixFilePermissions.fromString("rw-------"));
    } catch (IOException exception) {
      LoggerFactory.getLogger(SqliteDatabase.class)
          .warn("cannot restrict the ledger to its owner: {}", exception.toString());
    }
  }

  @Override
  public String getLockQuery() {
    return "SELECT 1";
  }

  @Override
  public synchronized <T> T runTransaction(Work<T> work) {
    Transaction transaction = new Transaction(connection, false, CLOCK_QUERY);
    try {
      transaction.executeUpdate("BEGIN IMMEDIATE");
      try {
        T value = work.runStatements(transaction);
        transaction.executeUpdate("COMMIT");
        return value;
      } catch (SQLException | RuntimeException | Error failure) {
        try {
          // The failed transaction would first repeat the statement that it still defers.
          new Transaction(connection, false, CLOCK_QUERY).executeUpdate("ROLLBACK");
        } catch (SQLException alreadyRolledBack) {
          failure.addSuppressed(alreadyRolledBack);
        }
        throw failure;
      }
    } catch (SQLException exception) {
      throw new LedgerException(location, exception);
    }
  }

  @Override
  public synchronized void close() {
    try {
      connection.close();
    } catch (SQLException exception) {
      throw new LedgerException(location, exception);
    }
  }
}
