package io.crashpoint.rocksdb.program;

import io.crashpoint.rocksdb.binding.NativeMethods;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BackupEngineOptions;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.Holder;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.OptimisticTransactionDB;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;
import org.rocksdb.Transaction;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Calls each overload that the emulation defines. */
public final class ApiProgram {
  private ApiProgram() {}

  public static List<String> writeAndRead(Path root) throws Exception {
    Transcript results = new Transcript();
    try (TestDatabase store = new TestDatabase(root, TestDatabase.createOptions(), 2)) {
      RocksDB database = store.database;
      ColumnFamilyHandle family = store.families.get(1);
      WriteOptions write = new WriteOptions();
      ReadOptions read = new ReadOptions();
      database.put(toBytes("a"), toBytes("1"));
      database.put(toBytes("xbx"), 1, 1, toBytes("y23y"), 1, 2);
      database.put(family, write, toBytes("xcx"), 1, 1, toBytes("y456"), 1, 3);
      database.put(write, toBuffer("d"), toBuffer("7"));
      database.put(family, write, toBuffer("e"), toBuffer(""));
      database.merge(toBytes("a"), toBytes("8"));
      database.merge(family, write, toBytes("c"), toBytes("9"));
      results.lines.add(store.formatContent(read));
      byte[] array = toBytes("....");
      results.recordResult("get", () -> database.get(toBytes("xa"), 1, 1));
      results.recordResult("absent", () -> database.get(family, read, toBytes("a")));
      results.recordResult(
          "into array",
          () -> List.of(database.get(family, toBytes("c"), 0, 1, array, 1, 2), array));
      results.recordResult("absent into array", () -> database.get(read, toBytes("z"), array));
      ByteBuffer buffer = toBuffer("..");
      results.recordResult(
          "into buffer", () -> List.of(database.get(family, read, toBuffer("c"), buffer), buffer));
      List<byte[]> keys = List.of(toBytes("a"), toBytes("c"));
      results.recordResult("multiGet", () -> database.multiGetAsList(keys));
      results.recordResult(
          "multiGet of families", () -> database.multiGetAsList(read, store.families, keys));
      Holder<byte[]> holder = new Holder<>();
      results.recordResult(
          "keyMayExist",
          () -> List.of(database.keyMayExist(family, toBytes("c"), holder), holder.getValue()));
      results.recordResult(
          "keyMayExist of absent",
          () ->
              List.of(
                  database.keyMayExist(toBytes("z"), null),
                  database.keyMayExist(toBytes("z"), holder)));
      // The real engine ignores the position of this key.
      results.recordResult(
          "keyMayExist of buffer",
          () ->
              List.of(
                  database.keyMayExist(toBuffer("a").slice()),
                  database.keyMayExist(toBuffer("a").slice(), toBuffer("...")).valueLength));
      database.delete(toBytes("xa"), 1, 1);
      database.delete(family, write, toBuffer("e"));
      database.singleDelete(write, toBytes("b"));
      database.deleteRange(family, toBytes("a"), toBytes("d"));
      results.lines.add(store.formatContent(read) + database.getLatestSequenceNumber());
    }
    return results.lines;
  }

  public static List<String> iterate(Path root) throws Exception {
    Transcript results = new Transcript();
    Options options = new Options().setCreateIfMissing(true).useFixedLengthPrefixExtractor(2);
    try (RocksDB database = RocksDB.open(options, root.toString())) {
      for (String key : List.of("aa1", "aa2", "ab1", "ab2", "ba1")) {
        database.put(toBytes(key), toBytes("value of " + key));
      }
      for (String start : List.of("aa", "aa2", "ab0", "ab3", "ac")) {
        try (RocksIterator iterator =
            database.newIterator(new ReadOptions().setPrefixSameAsStart(true))) {
          iterator.seek(toBuffer(start));
          results.recordResult("prefix from " + start, () -> listKeys(iterator));
        }
      }
      try (RocksIterator iterator =
          database.newIterator(new ReadOptions().setTotalOrderSeek(true))) {
        database.put(toBytes("ab3"), toBytes("after the iterator"));
        iterator.seekForPrev(ByteBuffer.wrap(toBytes("xab9"), 1, 3));
        ByteBuffer key = ByteBuffer.allocate(5).position(1);
        ByteBuffer value = toBuffer("....");
        results.recordResult(
            "buffers", () -> List.of(iterator.key(key), key, iterator.value(value), value));
        results.recordResult("total order", () -> listKeys(iterator));
        results.recordOutcome("status", iterator::status);
      }
    }
    return results.lines;
  }

  public static List<String> useBatches(Path root) throws Exception {
    Transcript results = new Transcript();
    try (TestDatabase store = new TestDatabase(root, TestDatabase.createOptions(), 2);
        WriteBatch batch = new WriteBatch()) {
      ColumnFamilyHandle family = store.families.get(1);
      batch.put(toBuffer("a"), toBuffer("1"));
      batch.put(family, toBytes("b"), new byte[200]);
      batch.singleDelete(family, toBytes("b"));
      batch.setSavePoint();
      batch.delete(family, toBuffer("c"));
      batch.setSavePoint();
      batch.popSavePoint();
      results.lines.add(
          batch.count() + " " + batch.getDataSize() + " " + HexFormat.of().formatHex(batch.data()));
      batch.rollbackToSavePoint();
      results.recordOutcome("no save point", batch::rollbackToSavePoint);
      WriteBatch copy = new WriteBatch(batch.data());
      batch.clear();
      store.database.write(new WriteOptions(), copy);
      store.database.write(new WriteOptions(), batch);
      results.lines.add(
          copy.count() + " " + batch.count() + store.formatContent(new ReadOptions()));
    }
    return results.lines;
  }

  public static List<String> useTransactions(Path root) throws Exception {
    Transcript results = new Transcript();
    WriteOptions write = new WriteOptions();
    ReadOptions read = new ReadOptions();
    Options options = new Options().setCreateIfMissing(true).setMergeOperatorName("stringappend");
    try (OptimisticTransactionDB database = OptimisticTransactionDB.open(options, root.toString());
        Transaction transaction = database.beginTransaction(write)) {
      database.put(toBytes("a"), toBytes("1"));
      database.put(toBytes("c"), toBytes("2"));
      transaction.put(database.getDefaultColumnFamily(), toBytes("b"), toBytes("3"));
      transaction.delete(toBytes("c"));
      results.recordResult(
          "own writes",
          () ->
              Arrays.asList(
                  transaction.get(read, toBytes("b")),
                  transaction.get(read, toBytes("c")),
                  database.get(toBytes("b"))));
      try (RocksIterator iterator =
          transaction.getIterator(read, database.getDefaultColumnFamily())) {
        transaction.put(toBytes("d"), toBytes("4"));
        database.put(toBytes("e"), toBytes("5"));
        iterator.seekToFirst();
        results.recordResult("iterator", () -> listKeys(iterator));
      }
      transaction.merge(toBytes("a"), toBytes("6"));
      results.recordResult("merged", () -> transaction.get(read, toBytes("a")));
      results.recordOutcome("commit", transaction::commit);
      for (String conflict :
          List.of("none", "written", "read for update", "before", "absent key")) {
        results.recordResult(
            "reused", () -> database.beginTransaction(write, transaction) == transaction);
        transaction.put(toBytes("written"), toBytes(conflict));
        transaction.getForUpdate(read, toBytes("read for update"), true);
        transaction.getForUpdate(read, toBytes("absent key"), true);
        transaction.get(read, toBytes("none"));
        database.delete(toBytes(conflict));
        transaction.put(toBytes("before"), toBytes(conflict));
        results.recordOutcome("commit beside " + conflict, transaction::commit);
        results.recordResult("written", () -> database.get(toBytes("written")));
      }
      transaction.put(toBytes("f"), toBytes("7"));
      transaction.rollback();
      results.recordOutcome("empty commit", transaction::commit);
      results.recordOutcome("range", () -> database.deleteRange(toBytes("a"), toBytes("b")));
      try (RocksIterator iterator = database.newIterator()) {
        iterator.seekToFirst();
        results.recordResult("content", () -> listKeys(iterator));
      }
    }
    return results.lines;
  }

  public static List<String> manageFamilies(Path root) throws Exception {
    Transcript results = new Transcript();
    Options options = new Options().setCreateIfMissing(true);
    results.recordResult(
        "list of none", () -> RocksDB.listColumnFamilies(options, root.toString()));
    try (RocksDB database = RocksDB.open(options, root.toString())) {
      ColumnFamilyDescriptor first = new ColumnFamilyDescriptor(toBytes("first"));
      ColumnFamilyHandle family = database.createColumnFamily(first);
      results.recordOutcome("duplicate", () -> database.createColumnFamily(first));
      List<ColumnFamilyHandle> others =
          database.createColumnFamilies(
              new ColumnFamilyOptions(), List.of(toBytes("second"), toBytes("third")));
      database.createColumnFamilies(List.of(new ColumnFamilyDescriptor(toBytes("fourth"))));
      database.put(family, toBytes("a"), toBytes("1"));
      database.dropColumnFamily(family);
      database.dropColumnFamilies(others.subList(0, 1));
      results.recordResult("read of dropped", () -> database.get(family, toBytes("a")));
      results.recordOutcome("drop again", () -> database.dropColumnFamily(family));
      results.recordOutcome(
          "drop default", () -> database.dropColumnFamily(database.getDefaultColumnFamily()));
      results.recordResult("handle", () -> List.of(others.get(1).getName(), others.get(1).getID()));
    }
    results.recordResult("list", () -> RocksDB.listColumnFamilies(options, root.toString()));
    results.recordOutcome("open of a subset", () -> RocksDB.open(options, root.toString()).close());
    results.recordOutcome(
        "read-only open of a subset", () -> RocksDB.openReadOnly(options, root.toString()).close());
    return results.lines;
  }

  public static List<String> misuse(Path root) throws Exception {
    Transcript results = new Transcript();
    String path = root.resolve("database").toString();
    byte[] key = toBytes("a");
    results.recordOutcome("missing", () -> RocksDB.open(new Options(), path));
    results.recordOutcome("missing, read-only", () -> RocksDB.openReadOnly(path));
    results.recordOutcome("missing parent", () -> RocksDB.open(path + "/a/b"));
    try (RocksDB database = RocksDB.open(path)) {
      database.put(key, key);
      results.recordOutcome("locked", () -> RocksDB.open(path));
      results.recordOutcome("destroy while open", () -> RocksDB.destroyDB(path, new Options()));
      results.recordOutcome(
          "sync without WAL",
          () -> database.put(new WriteOptions().setSync(true).setDisableWAL(true), key, key));
      results.recordOutcome(
          "existing checkpoint", () -> Checkpoint.create(database).createCheckpoint(path));
      try (RocksDB reader = RocksDB.openReadOnly(path)) {
        results.recordResult("read-only get", () -> reader.get(key));
        results.recordOutcome("read-only put", () -> reader.put(key, key));
      }
    }
    results.recordOutcome("exists", () -> RocksDB.open(new Options().setErrorIfExists(true), path));
    results.recordOutcome(
        "unknown family", () -> new TestDatabase(Path.of(path), new DBOptions(), 2));
    RocksDB.destroyDB(path, new Options());
    results.recordResult("destroyed", () -> Files.exists(Path.of(path)));
    return results.lines;
  }

  /** Only the bundled release must agree on the defaults of tuning options. */
  public static List<String> readDefaults(Path root) throws Exception {
    Properties catalog = new Properties();
    try (InputStream input = NativeMethods.class.getResourceAsStream("options.properties")) {
      catalog.load(input);
    }
    boolean isBundledRelease = System.getProperty("crashpoint.rocksdbjni") == null;
    Transcript results = new Transcript();
    for (Object options :
        List.of(
            new Options(),
            new ReadOptions(),
            new WriteOptions(),
            new FlushOptions(),
            new CompactRangeOptions(),
            new IngestExternalFileOptions(),
            new BackupEngineOptions(root.toString()))) {
      for (Method getter : options.getClass().getMethods()) {
        String name = options.getClass().getSimpleName() + "." + getter.getName();
        String entry = catalog.getProperty(name, "");
        if (getter.getParameterCount() == 0
            && entry.contains(" ")
            && (isBundledRelease || !entry.startsWith("tuning"))
            && !AutoCloseable.class.isAssignableFrom(getter.getReturnType())) {
          results.recordResult(name, () -> getter.invoke(options));
        }
      }
    }
    results.lines.sort(null);
    return results.lines;
  }

  public static List<String> parseOptions(Path root) throws Exception {
    DBOptions database =
        DBOptions.getDBOptionsFromProps(
            createProperties("create_if_missing", "true", "max_open_files", "7"));
    ColumnFamilyOptions family =
        ColumnFamilyOptions.getColumnFamilyOptionsFromProps(
            createProperties("write_buffer_size", "2M", "merge_operator", "uint64add"));
    family.setTableFormatConfig(
        new BlockBasedTableConfig()
            .setBlockCache(new LRUCache(1 << 20))
            .setFilterPolicy(new BloomFilter(10)));
    family
        .optimizeLevelStyleCompaction()
        .setWriteBufferSize(family.maxWriteBufferNumber() > 0 ? 2 << 20 : 0);
    Options options = new Options(new Options(database, family)).setEnv(Env.getDefault());
    try (Statistics statistics = new Statistics()) {
      options.setStatistics(statistics);
    }
    options.statistics().close();
    byte[] one = {1, 0, 0, 0, 0, 0, 0, 0};
    try (RocksDB opened = RocksDB.open(options, root.toString())) {
      opened.merge(one, one);
      opened.merge(one, one);
      return List.of(
          options.maxOpenFiles()
              + " "
              + options.writeBufferSize()
              + " "
              + opened.get(one)[0]
              + " "
              + options.statistics().getTickerCount(TickerType.STALL_MICROS));
    }
  }

  public static List<String> readProperties(Path root) throws Exception {
    Transcript results = new Transcript();
    try (TestDatabase store = new TestDatabase(root, TestDatabase.createOptions(), 2)) {
      RocksDB database = store.database;
      store.putKey(0, new WriteOptions(), "a");
      store.putKey(1, new WriteOptions(), "b");
      results.recordResult(
          "keys",
          () ->
              List.of(
                  database.getProperty("rocksdb.estimate-num-keys"),
                  database.getAggregatedLongProperty("rocksdb.estimate-num-keys")));
      results.recordResult(
          "memtable",
          () ->
              database.getLongProperty(
                  store.families.get(1), "rocksdb.num-entries-active-mem-table"));
      results.recordResult(
          "no tables", () -> database.getLongProperty("rocksdb.total-sst-files-size"));
      database.flush(new FlushOptions());
      results.recordResult(
          "tables", () -> database.getLongProperty("rocksdb.total-sst-files-size") > 0);
      results.recordResult("stalled", () -> database.getProperty("rocksdb.is-write-stopped"));
      results.recordResult("text", () -> database.getProperty("rocksdb.stats") != null);
      results.recordResult("name", () -> database.getName().equals(root.toString()));
    }
    return results.lines;
  }

  static Properties createProperties(String... namesAndValues) {
    Properties properties = new Properties();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      properties.setProperty(namesAndValues[index], namesAndValues[index + 1]);
    }
    return properties;
  }

  private static List<byte[]> listKeys(RocksIterator iterator) {
    List<byte[]> keys = new ArrayList<>();
    for (; iterator.isValid(); iterator.next()) {
      keys.add(iterator.key());
    }
    return keys;
  }

  static byte[] toBytes(String text) {
    return text.getBytes();
  }

  /** Returns a direct buffer whose content does not start at 0. */
  static ByteBuffer toBuffer(String text) {
    return ByteBuffer.allocateDirect(text.length() + 2)
        .put(toBytes("<" + text + ">"))
        .position(1)
        .limit(text.length() + 1);
  }
}
