package io.crashpoint.rocksdb.program;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Random operations, with crashes and restarts between them. */
public final class RandomProgram {
  private final boolean hasPowerLosses;
  private final Random random;
  private final Path root;
  private final DBOptions options;
  private final int familyCount;
  private final int unloggedPercent;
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
    store = new TestDatabase(root.resolve("first"), options, familyCount);
  }

  public static List<String> runOperations(Path root, long seed, boolean hasPowerLosses)
      throws Exception {
    RandomProgram program = new RandomProgram(root, seed, hasPowerLosses);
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
        if (random.nextBoolean()) {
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

  private String reopenStore(Path directory) throws RocksDBException {
    closeStore();
    store = new TestDatabase(directory, options, familyCount);
    return store.formatContent(snapshotOptions);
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
