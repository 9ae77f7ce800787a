package io.crashpoint.targets.sofajraft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

class MemoryDatabaseTest {
  @Test
  void releasedDatabaseIsEmptyAndPinsNoMemory() throws Exception {
    MemoryDatabase memory = MemoryDatabase.acquireDatabase();
    RocksDB database = memory.database;
    database.put(new byte[8], new byte[200_000]);
    JournaledDatabase view = new JournaledDatabase(memory, null);
    view.newIterator(memory.entryFamily, memory.readOptions).close();
    view.newIterator(memory.entryFamily, memory.readOptions).seekToFirst();

    memory.releaseDatabase();

    assertThat(MemoryDatabase.acquireDatabase()).isSameAs(memory);
    assertThat(database.get(new byte[8])).isNull();
    try (FlushOptions options = new FlushOptions()) {
      database.flush(options);
    }
    database.pauseBackgroundWork();
    assertThat(database.getLongProperty("rocksdb.num-live-versions")).isOne();
  }
}
