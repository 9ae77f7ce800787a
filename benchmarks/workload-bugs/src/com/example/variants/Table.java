package com.example.variants;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Numbers by key, as of {@code index}. A value of 0 is a deletion. */
record Table(long index, SortedMap<Long, Long> values) {
  Table(long index) {
    this(index, new TreeMap<>());
  }

  static Table readTable(InputStream input) throws IOException {
    DataInputStream data = new DataInputStream(input);
    Table table = new Table(data.readLong());
    for (int count = data.readInt(); count > 0; count--) {
      table.values.put(data.readLong(), data.readLong());
    }
    return table;
  }

  byte[] encodeTable() {
    ByteBuffer bytes = ByteBuffer.allocate(12 + 16 * values.size());
    bytes.putLong(index).putInt(values.size());
    values.forEach((key, value) -> bytes.putLong(key).putLong(value));
    return bytes.array();
  }

  long getValue(long key) {
    return values.getOrDefault(key, 0L);
  }

  /** Changes {@link #values} in place, and returns them with the index of {@code changes}. */
  Table applyChanges(Table changes) {
    values.putAll(changes.values);
    values.values().removeIf(value -> value == 0);
    return new Table(changes.index, values);
  }

  long computeDigest() {
    long digest = 0;
    for (Map.Entry<Long, Long> entry : values.entrySet()) {
      digest = 1_000_003 * (1_000_003 * digest + entry.getKey() + 1) + entry.getValue();
    }
    return digest;
  }
}
