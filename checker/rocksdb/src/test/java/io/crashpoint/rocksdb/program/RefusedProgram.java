package io.crashpoint.rocksdb.program;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DbPath;
import org.rocksdb.FlushOptions;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.PlainTableConfig;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.TtlDB;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/** Calls that only the emulation may run: the real engine would accept them, or crash. */
public final class RefusedProgram {
  private RefusedProgram() {}

  /** Returns the keys that a scan of three prefixes visits. */
  public static List<String> scanHashedMemtable(Path root, String mode) throws Exception {
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setAllowConcurrentMemtableWrite(false)
            .useFixedLengthPrefixExtractor(1)
            .setMemTableConfig(new HashLinkedListMemTableConfig());
    RocksDB database = RocksDB.open(options, root.toString());
    for (byte prefix = 1; prefix <= 3; prefix++) {
      database.put(new byte[] {prefix, 1}, new byte[0]);
    }
    RocksIterator iterator =
        database.newIterator(
            new ReadOptions()
                .setTotalOrderSeek(mode.equals("totalOrder"))
                .setPrefixSameAsStart(mode.equals("samePrefix") || mode.equals("fromStart")));
    if (mode.equals("fromStart")) {
      iterator.seekToFirst();
    } else {
      iterator.seek(new byte[] {1});
    }
    List<String> keys = new ArrayList<>();
    for (; iterator.isValid(); iterator.next()) {
      keys.add(Arrays.toString(iterator.key()));
    }
    return keys;
  }

  public static List<String> useFeature(Path root, String feature) throws Exception {
    Options options = new Options().setCreateIfMissing(true);
    RocksDB database = RocksDB.open(options, root.toString());
    byte[] key = {1};
    switch (feature) {
      case "method" -> TtlDB.open(options, root.resolve("ttl").toString());
      case "unknown option" -> options.setDbPaths(List.of(new DbPath(root, 1)));
      case "fixed option" -> options.setWalRecoveryMode(WALRecoveryMode.SkipAnyCorruptedRecords);
      case "option string" ->
          ColumnFamilyOptions.getColumnFamilyOptionsFromProps(
              ApiProgram.createProperties("prefix_extractor", "fixed:4"));
      case "property" -> database.getProperty("rocksdb.num-snapshots");
      case "hashed scan from start" -> scanHashedMemtable(root.resolve("hashed"), "fromStart");
      case "hashed scan from key" -> scanHashedMemtable(root.resolve("hashed"), "fromKey");
      case "paused checkpoint" -> {
        database.put(key, key);
        database.pauseBackgroundWork();
        Checkpoint.create(database).createCheckpoint(root.resolve("checkpoint").toString());
      }
      case "read-only checkpoint" -> {
        database.put(key, key);
        Checkpoint.create(RocksDB.openReadOnly(root.toString()))
            .createCheckpoint(root + "/checkpoint");
      }
      case "persisted iterator" ->
          database.newIterator(new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER));
      case "dropped flush" -> {
        ColumnFamilyHandle family = database.createColumnFamily(new ColumnFamilyDescriptor(key));
        database.dropColumnFamily(family);
        database.flush(new FlushOptions(), family);
      }
      case "second put", "put after flush" -> {
        database.put(key, key);
        if (feature.equals("put after flush")) {
          database.flush(new FlushOptions());
        }
        database.put(key, key);
        database.singleDelete(key);
      }
      case "row cache and snapshot" -> {
        RocksDB cached = RocksDB.open(options.setRowCache(new LRUCache(1000)), root + "/other");
        cached.getSnapshot();
        cached.deleteRange(key, new byte[] {2});
      }
      case "row cache and merge" ->
          RocksDB.open(
                  options.setRowCache(new LRUCache(1000)).setMergeOperatorName("uint64add"),
                  root + "/other")
              .deleteRange(key, new byte[] {2});
      case "plain tables" ->
          RocksDB.open(options.setTableFormatConfig(new PlainTableConfig()), root + "/other")
              .deleteRange(key, new byte[] {2});
      case "closed cache" -> {
        LRUCache cache = new LRUCache(1000);
        cache.close();
        options.setRowCache(cache);
      }
      case "closed filter" -> {
        BloomFilter filter = new BloomFilter(10);
        filter.close();
        options.setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
      }
      case "closed bound" -> {
        database.put(key, key);
        Slice bound = new Slice(new byte[] {2});
        RocksIterator iterator =
            database.newIterator(new ReadOptions().setIterateUpperBound(bound));
        bound.close();
        iterator.seekToFirst();
      }
      case "closed options" -> {
        WriteOptions writeOptions = new WriteOptions();
        writeOptions.close();
        database.put(writeOptions, key, key);
      }
      case "iterator of closed database" -> {
        RocksIterator iterator = database.newIterator();
        database.close();
        iterator.seekToFirst();
      }
      default -> {
        ReadOptions readOptions = new ReadOptions().setSnapshot(database.getSnapshot());
        database.releaseSnapshot(readOptions.snapshot());
        database.get(readOptions, key);
      }
    }
    return List.of();
  }
}
