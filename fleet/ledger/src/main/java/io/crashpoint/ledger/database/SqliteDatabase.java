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
public final class SqliteDatabase implements Database {
  static final String URL_PREFIX = "jdbc:sqlite:";
  private static final String CLOCK_QUERY = "SELECT CAST(unixepoch('subsec') * 1000 AS BIGINT)";

  private final String location;
  private final Connection connection;

  SqliteDatabase(String url) {
    location = url.substring(URL_PREFIX.length()).replaceFirst("\\?.*", "");
    try {
      connection = openLedgerFile(url);
      Transaction statements = createTransaction(connection, Transaction.Interceptor.NONE);
      String file =
          statements.queryFirst("PRAGMA database_list", row -> row.getString("file")).orElse("");
      // EXTRA also syncs the deletion of the journal, which is the commit.
      statements.executeUpdate("PRAGMA synchronous = EXTRA");
      if (!file.isEmpty()) {
        restrictAccess(file);
        SqliteFiles.removeWriteAheadLog(Path.of(file), statements);
      }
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
    } catch (SQLException | IOException exception) {
      throw new LedgerException(location, exception);
    }
  }

  /**
   * Refuses the state machine of a replica: it is not synced, and holds only the names of files.
   */
  private static Connection openLedgerFile(String url) throws SQLException {
    Connection connection = openConnection(url);
    try {
      if (createTransaction(connection, Transaction.Interceptor.NONE)
          .queryFirst("SELECT 1 FROM sqlite_schema WHERE name = 'command_part'", row -> true)
          .isPresent()) {
        throw new IllegalArgumentException(
            url.substring(URL_PREFIX.length())
                + " is a replica's working copy, and no complete ledger; pass the whole --state directory to `fleet init --from`");
      }
      return connection;
    } catch (SQLException | IllegalArgumentException exception) {
      connection.close();
      throw exception;
    }
  }

  public static Connection openConnection(String url) throws SQLException {
    SqliteLibrary.loadLibrary();
    SQLiteConfig config = new SQLiteConfig();
    config.setBusyTimeout(10_000);
    config.setGetGeneratedKeys(false);
    return config.createConnection(url);
  }

  public static Transaction createTransaction(
      Connection connection, Transaction.Interceptor interceptor) {
    return new Transaction(connection, false, CLOCK_QUERY, interceptor);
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
    Transaction transaction = createTransaction(connection, Transaction.Interceptor.NONE);
    try {
      transaction.executeUpdate("BEGIN IMMEDIATE");
      try {
        T value = work.runStatements(transaction);
        transaction.executeUpdate("COMMIT");
        return value;
      } catch (SQLException | RuntimeException | Error failure) {
        try {
          transaction.executeUpdate("ROLLBACK");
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
