package io.crashpoint.ledger;

import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.PostgresRestoreDetector;
import io.crashpoint.ledger.database.RestoreDetector;
import io.crashpoint.ledger.database.RevocationFile;
import io.crashpoint.ledger.database.SqliteFiles;
import io.crashpoint.ledger.database.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Copies the rows of a ledger of any release into an empty replica. */
public final class LedgerImport {
  private static final int MAX_BATCH_BYTES = 2 << 20;
  private static final int SMALL_ROW_FETCH_COUNT = 200;

  /** The tables with many rows. A row of another may hold 64 MiB, and is fetched alone. */
  private static final Set<String> LONG_TABLES = Set.of("finished_task", "finished_batch");

  private final Database target;
  private final String table;
  private final List<Object[]> batch = new ArrayList<>();
  private long batchBytes;

  private LedgerImport(Database target, String table) {
    this.target = target;
    this.table = table;
  }

  /**
   * Copies one consistent state of the ledger at {@code url}, and changes nothing in it. A
   * migration is one transaction of any size, which a replica would hold in memory. So it runs on a
   * SQLite copy in {@code temporaryDirectory}.
   */
  public static void copyLedger(String url, Database target, Path temporaryDirectory)
      throws IOException {
    Path directory = PrivateDirectories.createEmptyDirectory(temporaryDirectory.resolve("copy"));
    Path sourceFile = SqliteFiles.findFile(url);
    if (sourceFile != null) {
      SqliteFiles.copyDatabase(sourceFile, directory.resolve(Ledger.SQLITE_FILE_NAME));
    }
    try (Database copy = Database.openUrl(Ledger.createSqliteUrl(directory))) {
      if (sourceFile != null) {
        SqliteFiles.checkWriteAheadLog(url);
        copy.runTransaction(transaction -> checkCopy(transaction, sourceFile));
        Schema.migrateDatabase(copy);
        RevocationFile revocations = new RevocationFile(sourceFile);
        copy.runTransaction(revocations::applyRevocations);
      } else {
        try (Database source = Database.openUrl(url)) {
          boolean restored =
              source.runTransaction(
                  transaction -> {
                    transaction.executeUpdate(
                        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
                    copyTables(transaction, copy);
                    return PostgresRestoreDetector.isRestored(transaction);
                  });
          Schema.migrateDatabase(copy);
          if (restored) {
            copy.runTransaction(RestoreDetector::revokeAllTokens);
          }
        }
      }
      copy.runTransaction(transaction -> copyTables(transaction, target));
    } finally {
      Files.delete(PrivateDirectories.createEmptyDirectory(directory));
    }
  }

  /** Refuses a damaged file, and one that is no ledger, which would be migrated to an empty one. */
  private static int checkCopy(Transaction transaction, Path sourceFile) throws SQLException {
    String damage =
        transaction.queryFirst("PRAGMA integrity_check(1)", row -> row.getString(1)).orElseThrow();
    if (!damage.equals("ok")) {
      throw new IllegalArgumentException(sourceFile + " is damaged: " + damage);
    }
    if (!Schema.existsInSqlite(transaction)) {
      throw new IllegalArgumentException(
          sourceFile
              + " holds no ledger; a ledger of release 0.3.0 or earlier also needs its -wal file");
    }
    return Schema.readVersion(transaction);
  }

  /** Gives the empty {@code target} the schema version and the rows of {@code source}. */
  private static boolean copyTables(Transaction source, Database target) throws SQLException {
    Schema.migrateDatabase(target, Schema.readVersion(source));
    for (String table : listTables(target)) {
      LedgerImport copy = new LedgerImport(target, table);
      source.visitRows(
          "SELECT * FROM " + table,
          LONG_TABLES.contains(table) ? SMALL_ROW_FETCH_COUNT : 1,
          row -> copy.addRow(row.getValues()));
      copy.insertBatch();
    }
    return true;
  }

  /** Also deletes the rows that migrations have inserted, since the source has them too. */
  private static List<String> listTables(Database target) {
    return target.runTransaction(
        transaction -> {
          List<String> tables =
              transaction.queryRows(
                  "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT IN ('migration', 'command_part') ORDER BY name",
                  row -> row.getString(1));
          for (String table : tables) {
            transaction.executeUpdate("DELETE FROM " + table);
          }
          return tables;
        });
  }

  private void addRow(Object[] values) {
    batch.add(values);
    for (Object value : values) {
      batchBytes += value instanceof byte[] bytes ? bytes.length : String.valueOf(value).length();
    }
    if (batchBytes > MAX_BATCH_BYTES) {
      insertBatch();
    }
  }

  private void insertBatch() {
    target.runTransaction(
        transaction -> {
          transaction.deferRows("INSERT INTO " + table + " VALUES %s", batch);
          return true;
        });
    batch.clear();
    batchBytes = 0;
  }
}
