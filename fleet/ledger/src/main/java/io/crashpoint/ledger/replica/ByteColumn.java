package io.crashpoint.ledger.replica;

import io.crashpoint.ledger.database.Transaction;
import java.sql.SQLException;
import java.util.List;

/** A column that may hold names of files. A partial index lists them. */
record ByteColumn(String table, String name) {
  static List<ByteColumn> listColumns(Transaction transaction) throws SQLException {
    return transaction.queryRows(
        "SELECT tables.name, columns.name FROM sqlite_schema tables, pragma_table_info(tables.name) columns WHERE tables.type = 'table' AND columns.type = 'BYTEA' ORDER BY 1, 2",
        row -> new ByteColumn(row.getString(1), row.getString(2)));
  }

  String formatIndexStatement() {
    return "CREATE INDEX IF NOT EXISTS %1$s_%2$s_file ON %1$s (%2$s) WHERE typeof(%2$s) = 'text'"
        .formatted(table, name);
  }

  String formatNameQuery() {
    return "SELECT %2$s FROM %1$s WHERE typeof(%2$s) = 'text'".formatted(table, name);
  }

  /** Returns the clauses that select the rows with the file name in the one parameter. */
  String formatRowSelection() {
    return "FROM %1$s WHERE typeof(%2$s) = 'text' AND %2$s = ?".formatted(table, name);
  }
}
