package io.crashpoint.targets.sofajraft;

import io.crashpoint.target.LibraryRelease;
import java.lang.reflect.Constructor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksMemEnv;
import org.rocksdb.WriteOptions;

/**
 * A RocksDB in memory with the library's two column families. An open costs more than the rest of a
 * node's start, so all runs share a pool of empty ones. The sandbox does not rewrite this class.
 */
final class MemoryDatabase {
  /** Each use leaves range tombstones, which slow down the reads of the next. */
  private static final int MAX_USE_COUNT = 16;

  private static final long MAX_REUSED_BYTES = 1 << 20;
  private static final Deque<MemoryDatabase> IDLE_DATABASES = new ConcurrentLinkedDeque<>();

  static {
    RocksDB.loadLibrary();
  }

  final RocksDB database;
  final ColumnFamilyHandle configurationFamily;
  final ColumnFamilyHandle entryFamily;
  final WriteOptions writeOptions = new WriteOptions();
  final ReadOptions readOptions = new ReadOptions().setTotalOrderSeek(true);

  private final Env memory = createMemoryEnvironment();
  private final List<RocksIterator> iterators = new ArrayList<>();
  private int useCount;

  private MemoryDatabase() throws RocksDBException {
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (DBOptions options = new DBOptions();
        ColumnFamilyOptions familyOptions = new ColumnFamilyOptions()) {
      options
          .setEnv(memory)
          .setCreateIfMissing(true)
          .setCreateMissingColumnFamilies(true)
          .setInfoLogLevel(InfoLogLevel.HEADER_LEVEL)
          .setMaxFileOpeningThreads(1)
          .setStatsDumpPeriodSec(0);
      if (LibraryRelease.hasMethod(DBOptions.class, "setStatsPersistPeriodSec")) {
        options.setStatsPersistPeriodSec(0);
      }
      familyOptions
          .setArenaBlockSize(1 << 16)
          .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
      database =
          RocksDB.open(
              options,
              "/log",
              List.of(
                  new ColumnFamilyDescriptor(
                      "Configuration".getBytes(StandardCharsets.UTF_8), familyOptions),
                  new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions)),
              families);
    }
    configurationFamily = families.get(0);
    entryFamily = families.get(1);
  }

  /** The constructor has no parameter in RocksDB 5. */
  private static Env createMemoryEnvironment() {
    Constructor<?> constructor = RocksMemEnv.class.getConstructors()[0];
    try {
      return (Env)
          constructor.newInstance(
              Arrays.copyOf(new Object[] {Env.getDefault()}, constructor.getParameterCount()));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot construct RocksMemEnv", exception);
    }
  }

  static MemoryDatabase acquireDatabase() throws RocksDBException {
    MemoryDatabase idle = IDLE_DATABASES.poll();
    return idle == null ? new MemoryDatabase() : idle;
  }

  /** The library's keys are non-negative longs and ASCII names, so all sort before 0xff. */
  void deleteAllKeys() throws RocksDBException {
    for (ColumnFamilyHandle family : List.of(configurationFamily, entryFamily)) {
      database.deleteRange(family, new byte[] {0}, new byte[] {(byte) 0xff});
    }
  }

  /** An iterator pins the database's memory, and a killed thread does not close its own. */
  RocksIterator openIterator(ColumnFamilyHandle family, ReadOptions options) {
    iterators.removeIf(iterator -> !iterator.isOwningHandle());
    RocksIterator iterator = database.newIterator(family, options);
    iterators.add(iterator);
    return iterator;
  }

  void releaseDatabase() {
    iterators.forEach(RocksIterator::close);
    if (prepareReuse()) {
      IDLE_DATABASES.push(this);
      return;
    }
    configurationFamily.close();
    entryFamily.close();
    database.close();
    writeOptions.close();
    readOptions.close();
    memory.close();
  }

  private boolean prepareReuse() {
    try {
      deleteAllKeys();
      return ++useCount < MAX_USE_COUNT
          && database.getLongProperty(entryFamily, "rocksdb.cur-size-all-mem-tables")
              < MAX_REUSED_BYTES;
    } catch (RocksDBException exception) {
      return false; // After a write that it rejected, RocksDB refuses all writes.
    }
  }
}
