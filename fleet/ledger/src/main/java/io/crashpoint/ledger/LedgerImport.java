package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Copies the rows of a ledger of any release into an empty replica, and migrates them there. */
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

  /** Copies one consistent state of the ledger at {@code url}, and changes nothing in it. */
  public static void copyLedger(String url, Database target) {
    Database.readUrl(
        url,
        transaction -> {
          Schema.migrateDatabase(target, Schema.readVersion(transaction));
          for (String table : listTables(target)) {
            LedgerImport copy = new LedgerImport(target, table);
            transaction.visitRows(
                "SELECT * FROM " + table,
                LONG_TABLES.contains(table) ? SMALL_ROW_FETCH_COUNT : 1,
                row -> copy.addRow(row.getValues()));
            copy.insertBatch();
          }
          return true;
        });
    Schema.migrateDatabase(target);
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
