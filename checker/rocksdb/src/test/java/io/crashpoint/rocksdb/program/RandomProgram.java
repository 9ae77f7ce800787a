package io.crashpoint.rocksdb.program;

import io.crashpoint.rocksdb.KillObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Random operations, with crashes and restarts between them. */
public final class RandomProgram {
  private final boolean hasPowerLosses;
  private final Random random;
  private final Path root;
  private final DBOptions options;
  private final ColumnFamilyOptions familyOptions = TestDatabase.createFamilyOptions();
  private final int familyCount;
  private final int unloggedPercent;
  private KillObserver observer;
  private TestDatabase store;
  private ReadOptions snapshotOptions = new ReadOptions();

  private RandomProgram(Path root, long seed, boolean hasPowerLosses) throws Exception {
    this.root = root;
    this.hasPowerLosses = hasPowerLosses;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    options =
        TestDatabase.createOptions()
            .setAtomicFlush(random.nextBoolean())
            .setManualWalFlush(random.nextInt(3) == 0)
            .setAvoidFlushDuringRecovery(random.nextInt(3) == 0)
            .setAvoidFlushDuringShutdown(random.nextInt(3) == 0);
    familyCount = 1 + random.nextInt(3);
    unloggedPercent = 50 * random.nextInt(3);
  }

  public static List<String> runOperations(Path root, long seed, boolean hasPowerLosses)
      throws Exception {
    RandomProgram program = new RandomProgram(root, seed, hasPowerLosses);
    program.openStore(root.resolve("first"));
    DBOptions options = program.options;
    List<String> results = new ArrayList<>();
    results.add(
        "atomic flush %s, manual WAL flush %s, no flush in recovery %s or shutdown %s, %s families"
            .formatted(
                options.atomicFlush(),
                options.manualWalFlush(),
                options.avoidFlushDuringRecovery(),
                options.avoidFlushDuringShutdown(),
                program.familyCount));
    for (int step = 0; step < 200; step++) {
      results.add(step + " " + program.runOperation(step));
    }
    program.closeStore();
    return results;
  }

  /** Reports each operation to {@code observer}, with further random options. */
  public static List<String> runObservedOperations(Path root, long seed, KillObserver observer)
      throws Exception {
    RandomProgram program = createWithFurtherOptions(root, seed);
    program.observer = observer;
    program.openStore(root.resolve("first"));
    observer.finishOperation("open");
    for (int step = 0; step < 80; step++) {
      observer.finishOperation(step + " " + program.runOperation(step));
    }
    program.closeStore();
    observer.finishOperation("close");
    return List.of();
  }

  /** Returns the column families and the content of {@code image}, or the status of its open. */
  public static List<String> recoverImage(Path root, long seed, Path image) throws Exception {
    RandomProgram program = createWithFurtherOptions(root, seed);
    try (Options listOptions = new Options()) {
      int storedFamilyCount =
          Files.exists(image.resolve("CURRENT"))
              ? RocksDB.listColumnFamilies(listOptions, image.toString()).size()
              : 0;
      program.openStore(image);
      String content = program.store.formatContent(program.snapshotOptions);
      program.closeStore();
      return List.of(storedFamilyCount + " families " + content);
    } catch (RocksDBException exception) {
      return List.of(exception.getStatus().getCode().toString());
    }
  }

  private static RandomProgram createWithFurtherOptions(Path root, long seed) throws Exception {
    RandomProgram program = new RandomProgram(root, seed, false);
    Random random = program.random;
    program
        .options
        .setWalRecoveryMode(
            random.nextBoolean()
                ? WALRecoveryMode.AbsoluteConsistency
                : WALRecoveryMode.PointInTimeRecovery)
        .setEnablePipelinedWrite(random.nextBoolean() && !program.options.atomicFlush())
        .setAllowConcurrentMemtableWrite(random.nextBoolean())
        .setAllowMmapReads(random.nextBoolean())
        .setUseFsync(random.nextBoolean())
        .setWriteDbidToManifest(random.nextBoolean())
        .setMaxManifestFileSize(random.nextBoolean() ? 1 : 1 << 30)
        .setMaxOpenFiles(random.nextBoolean() ? 20 : -1);
    // A compaction in the background would race with the copy of an image.
    program
        .familyOptions
        .setDisableAutoCompactions(true)
        .setCompactionStyle(
            random.nextBoolean() ? CompactionStyle.LEVEL : CompactionStyle.UNIVERSAL)
        .setCompressionType(
            random.nextBoolean() ? CompressionType.NO_COMPRESSION : CompressionType.LZ4_COMPRESSION)
        .setEnableBlobFiles(random.nextInt(4) == 0)
        .setMaxSuccessiveMerges(random.nextInt(2))
        .setMaxWriteBufferNumber(2 + random.nextInt(3));
    return program;
  }

  /** Random puts, range deletions and reads with a row cache. Empty if the release refuses them. */
  public static List<String> deleteCachedRanges(Path root, long seed) throws Exception {
    RandomProgram program = new RandomProgram(root, seed, false);
    Random random = program.random;
    List<String> results = new ArrayList<>();
    try (LRUCache cache = new LRUCache(1 << 20);
        Options options = new Options().setCreateIfMissing(true).setRowCache(cache);
        FlushOptions flushOptions = new FlushOptions();
        RocksDB database = RocksDB.open(options, root.toString())) {
      for (int step = 0; step < 2000; step++) {
        byte[] key = program.drawKey();
        switch (random.nextInt(random.nextInt(10) == 0 ? 8 : 6)) {
          case 0, 1 -> database.put(key, String.valueOf(step).getBytes());
          case 2 -> database.deleteRange(key, new byte[] {(byte) (key[0] + 1 + random.nextInt(3))});
          case 3, 4 -> results.add(step + " " + Arrays.toString(database.get(key)));
          case 5 ->
              results.add(
                  step
                      + " "
                      + Arrays.deepToString(
                          database.multiGetAsList(List.of(key, program.drawKey())).toArray()));
          default -> database.flush(flushOptions);
        }
      }
    } catch (RocksDBException exception) {
      if (exception.getStatus().getCode() != Status.Code.NotSupported) {
        throw exception;
      }
      return List.of();
    }
    return results;
  }

  private String runOperation(int step) throws Exception {
    RocksDB database = store.database;
    int familyIndex = random.nextInt(familyCount);
    ColumnFamilyHandle family = store.families.get(familyIndex);
    Path copy = root.resolve("step" + step);
    boolean variant = random.nextBoolean();
    String parameters = " " + familyIndex + " " + variant;
    switch (random.nextInt(50)) {
      case 0, 1, 2, 3 -> {
        boolean isPowerLoss = variant && hasPowerLosses;
        store.copyCrashImage(copy, isPowerLoss);
        return (isPowerLoss ? "power loss " : "kill ") + reopenStore(copy);
      }
      case 4 -> {
        return "reopen " + reopenStore(store.directory);
      }
      case 5 -> {
        // BackupEngineOptions tests its path with java.io.File, which is not the observed disk.
        if (random.nextBoolean() && observer == null) {
          store.copyThroughBackup(copy, variant, true);
          return "backup" + parameters + (random.nextBoolean() ? reopenStore(copy) : "");
        }
        try (Checkpoint checkpoint = Checkpoint.create(database)) {
          checkpoint.createCheckpoint(copy.toString());
        }
        return "checkpoint " + (variant ? reopenStore(copy) : "");
      }
      case 6, 7 -> {
        try (FlushOptions flushOptions = new FlushOptions()) {
          database.flush(
              flushOptions,
              variant ? List.of(family) : store.families.subList(familyIndex, familyCount));
        }
        return "flush" + parameters;
      }
      case 8 -> {
        database.flushWal(variant);
        return "flushWal" + parameters;
      }
      case 9 -> {
        database.syncWal();
        return "syncWal";
      }
      case 10 -> {
        TreeSet<String> keys = new TreeSet<>(List.of(new String(drawKey()), new String(drawKey())));
        store.ingestKeys(familyIndex, variant, "i" + step, keys);
        return "ingest" + parameters + keys;
      }
      case 11 -> {
        database.compactRange(family);
        return "compact" + parameters;
      }
      case 12 -> {
        releaseSnapshot();
        snapshotOptions.setSnapshot(database.getSnapshot());
        return "snapshot";
      }
      case 13, 14 -> {
        return "scan " + store.formatContent(snapshotOptions);
      }
      case 15, 16, 17 -> {
        return "get " + Arrays.toString(database.get(family, drawKey()));
      }
      case 18, 19, 20 -> {
        return "iterate " + iterateRandomly(family, variant);
      }
      default -> {
        return writeRandomly(familyIndex, String.valueOf(step).getBytes());
      }
    }
  }

  private String writeRandomly(int familyIndex, byte[] value) throws RocksDBException {
    boolean isUnlogged = random.nextInt(100) < unloggedPercent;
    try (WriteOptions writeOptions =
            new WriteOptions()
                .setDisableWAL(isUnlogged)
                .setSync(!isUnlogged && random.nextInt(8) == 0);
        WriteBatch batch = new WriteBatch()) {
      String description = "write unlogged=" + isUnlogged + " sync=" + writeOptions.sync() + " ";
      if (random.nextBoolean()) {
        byte[] key = drawKey();
        ColumnFamilyHandle family = store.families.get(familyIndex);
        switch (random.nextInt(4)) {
          case 0 -> store.database.delete(family, writeOptions, key);
          case 1 -> store.database.merge(family, writeOptions, key, value);
          default -> store.database.put(family, writeOptions, key, value);
        }
        return description + familyIndex + ":" + new String(key);
      }
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        ColumnFamilyHandle family = store.families.get(random.nextInt(familyCount));
        byte[] key = drawKey();
        switch (random.nextInt(6)) {
          case 0 -> batch.delete(family, key);
          case 1 -> batch.merge(family, key, value);
          case 2 ->
              batch.deleteRange(family, key, new byte[] {(byte) (key[0] + 1 + random.nextInt(3))});
          default -> batch.put(family, key, value);
        }
      }
      description += HexFormat.of().formatHex(batch.data());
      store.database.write(writeOptions, batch);
      return description;
    }
  }

  private String iterateRandomly(ColumnFamilyHandle family, boolean isBounded) {
    StringBuilder keys = new StringBuilder();
    try (Slice lowerBound = new Slice("d");
        Slice upperBound = new Slice("m".getBytes());
        ReadOptions readOptions =
            isBounded
                ? new ReadOptions()
                    .setIterateLowerBound(lowerBound)
                    .setIterateUpperBound(upperBound)
                : new ReadOptions();
        RocksIterator iterator = store.database.newIterator(family, readOptions)) {
      for (int count = 0; count < 8; count++) {
        switch (random.nextInt(iterator.isValid() ? 10 : 4)) {
          case 0 -> iterator.seekToFirst();
          case 1 -> iterator.seekToLast();
          case 2 -> iterator.seek(drawKey());
          case 3 -> iterator.seekForPrev(drawKey());
          case 4, 5, 6 -> iterator.next();
          default -> iterator.prev();
        }
        keys.append(iterator.isValid() ? new String(iterator.key()) : "-");
      }
    }
    return keys.toString();
  }

  private String reopenStore(Path directory) throws Exception {
    closeStore();
    if (observer != null) {
      observer.finishOperation("close");
    }
    openStore(directory);
    return store.formatContent(snapshotOptions);
  }

  private void openStore(Path directory) throws IOException, RocksDBException {
    if (observer != null) {
      observer.watchDirectory(directory);
    }
    store = new TestDatabase(directory, options, familyOptions, familyCount);
  }

  private void closeStore() {
    releaseSnapshot();
    store.close();
  }

  private void releaseSnapshot() {
    store.database.releaseSnapshot(snapshotOptions.snapshot());
    snapshotOptions = new ReadOptions();
  }

  private byte[] drawKey() {
    return new byte[] {(byte) ('a' + random.nextInt(16))};
  }
}
