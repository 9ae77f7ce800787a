package io.crashpoint.ledger.replica;

import io.crashpoint.ledger.database.Transaction;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;

/**
 * Ends each stored blob with a checksum, so that a read never returns a damaged one. An empty blob
 * stays empty, since queries test for that. Commands hold the plain values.
 */
final class ValueChecksums {
  private ValueChecksums() {}

  /** Returns the parameters to store in place of {@code rows}. */
  static List<Object[]> addChecksums(List<Object[]> rows) {
    return rows.stream()
        .map(row -> Arrays.stream(row).map(ValueChecksums::convertValue).toArray())
        .toList();
  }

  private static @Nullable Object convertValue(@Nullable Object value) {
    return value instanceof byte[] content && content.length > 0 ? addChecksum(content) : value;
  }

  private static byte[] addChecksum(byte[] content) {
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt(DatabaseFile.computeChecksum(content, 0, content.length))
        .array();
  }

  /** Returns the verified content of the blob {@code stored}. */
  static byte[] removeChecksum(byte[] stored) throws SQLException {
    if (stored.length == 0) {
      return stored;
    }
    int length = stored.length - Integer.BYTES;
    if (length <= 0
        || ByteBuffer.wrap(stored).getInt(length)
            != DatabaseFile.computeChecksum(stored, 0, length)) {
      throw DatabaseFile.createDamageError(
          "a stored value of " + stored.length + " bytes is damaged: its checksum differs");
    }
    return Arrays.copyOf(stored, length);
  }

  /** Adds the checksums to a database from a snapshot of release 0.5.0. */
  static void migrateValues(Connection connection, Transaction statements) throws SQLException {
    Function.create(
        connection,
        "add_checksum",
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(addChecksum(value_blob(0)));
          }
        });
    for (ByteColumn column : ByteColumn.listColumns(statements)) {
      statements.executeUpdate(
          "UPDATE %1$s SET %2$s = add_checksum(%2$s) WHERE typeof(%2$s) = 'blob' AND length(%2$s) > 0"
              .formatted(column.table(), column.name()));
    }
  }
}
