package com.example.variants;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Stores a {@link Table} in a column family, with its index under a reserved key. */
final class RocksTables {
  static final long INDEX_KEY = 1000;

  /** A call of RocksDB. */
  interface Call<T> {
    T getResult() throws RocksDBException, IOException;
  }

  private RocksTables() {}

  static <T> T callDatabase(Call<T> call) throws IOException {
    try {
      return call.getResult();
    } catch (RocksDBException exception) {
      throw new IOException(exception);
    }
  }

  static byte[] encodeNumber(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  /** Reads all keys, and closes {@code iterator}. */
  static Table readTable(RocksIterator iterator) throws IOException {
    try (iterator) {
      SortedMap<Long, Long> values = new TreeMap<>();
      for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
        values.put(
            ByteBuffer.wrap(iterator.key()).getLong(), ByteBuffer.wrap(iterator.value()).getLong());
      }
      iterator.status();
      Long index = values.remove(INDEX_KEY);
      return new Table(index == null ? 0 : index, values);
    } catch (RocksDBException exception) {
      throw new IOException(exception);
    }
  }
}
