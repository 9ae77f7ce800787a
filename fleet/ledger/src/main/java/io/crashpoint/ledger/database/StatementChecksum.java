package io.crashpoint.ledger.database;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The checksum of all that one statement returns. A statement that fails adds no row count. */
final class StatementChecksum implements AutoCloseable {
  private final @Nullable LongConsumer consumer;
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

  /** {@link #close} passes the checksum to {@code consumer}. Without one, no row is read. */
  StatementChecksum(@Nullable LongConsumer consumer) {
    this.consumer = consumer;
  }

  void addNumber(long value) {
    checksum.update(number.putLong(0, value).array());
  }

  /** Adds the current row of {@code results}. */
  void addRow(ResultSet results) throws SQLException {
    if (consumer == null) {
      return;
    }
    int columnCount = results.getMetaData().getColumnCount();
    for (int column = 1; column <= columnCount; column++) {
      Object value = results.getObject(column);
      if (value instanceof byte[] bytes) {
        addBytes('b', bytes);
      } else if (value instanceof String text) {
        addBytes('t', text.getBytes(StandardCharsets.UTF_8));
      } else if (value instanceof Double real) {
        checksum.update('r');
        addNumber(Double.doubleToLongBits(real));
      } else if (value instanceof Number integer) {
        checksum.update('i');
        addNumber(integer.longValue());
      } else {
        checksum.update('n');
      }
    }
  }

  private void addBytes(char type, byte[] bytes) {
    checksum.update(type);
    addNumber(bytes.length);
    checksum.update(bytes);
  }

  /** Adds the rows after the current one, and marks the query as complete. */
  void finishQuery(ResultSet results) throws SQLException {
    while (consumer != null && results.next()) {
      addRow(results);
    }
    checksum.update('e');
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.accept(checksum.getValue());
    }
  }
}
