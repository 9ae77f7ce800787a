package io.crashpoint.rocksdb.program;

import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.rocksdb.Checkpoint;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/** Sequences of calls, and what survives a crash after them. */
public final class DurabilityProgram {
  private interface Action {
    void run(TestDatabase store) throws Exception;
  }

  private record Case(String name, UnaryOperator<DBOptions> configurer, Action... actions) {}

  private static final UnaryOperator<DBOptions> DEFAULTS = options -> options;
  private static final UnaryOperator<DBOptions> MANUAL_WAL =
      options -> options.setManualWalFlush(true);
  private static final UnaryOperator<DBOptions> ATOMIC = options -> options.setAtomicFlush(true);
  private static final WriteOptions WITHOUT_WAL = new WriteOptions().setDisableWAL(true);
  private static final Action PUT_A = store -> store.putKey(0, new WriteOptions(), "a");
  private static final Action PUT_B = store -> store.putKey(1, new WriteOptions(), "b");
  private static final Action PUT_SYNCED_B =
      store -> store.putKey(1, new WriteOptions().setSync(true), "b");
  private static final Action PUT_UNLOGGED_A = store -> store.putKey(0, WITHOUT_WAL, "a");
  private static final Action PUT_UNLOGGED_B = store -> store.putKey(1, WITHOUT_WAL, "b");
  private static final Action FLUSH_B =
      store -> store.database.flush(new FlushOptions(), store.families.get(1));

  private DurabilityProgram() {}

  private static List<Case> listCases() {
    return List.of(
        new Case("put a", DEFAULTS, PUT_A),
        new Case("put a, sync put b", DEFAULTS, PUT_A, PUT_SYNCED_B),
        new Case("put a, syncWal", DEFAULTS, PUT_A, store -> store.database.syncWal()),
        new Case("put a, close", DEFAULTS, PUT_A, TestDatabase::close),
        new Case(
            "put a, close, open",
            DEFAULTS,
            PUT_A,
            TestDatabase::close,
            store -> new TestDatabase(store.directory, TestDatabase.createOptions(), 2).close()),
        new Case(
            "avoid_flush_during_recovery: put a, close, open, sync put b",
            DEFAULTS,
            PUT_A,
            TestDatabase::close,
            store -> {
              try (TestDatabase reopened =
                  new TestDatabase(
                      store.directory,
                      TestDatabase.createOptions().setAvoidFlushDuringRecovery(true),
                      2)) {
                PUT_SYNCED_B.run(reopened);
              }
            }),
        new Case("put a, put b, flush b", DEFAULTS, PUT_A, PUT_B, FLUSH_B),
        new Case("no-WAL a, sync put b", DEFAULTS, PUT_UNLOGGED_A, PUT_SYNCED_B),
        new Case("no-WAL a, close", DEFAULTS, PUT_UNLOGGED_A, TestDatabase::close),
        new Case(
            "avoid_flush_during_shutdown: no-WAL a, close",
            options -> options.setAvoidFlushDuringShutdown(true),
            PUT_UNLOGGED_A,
            TestDatabase::close),
        new Case("no-WAL a, no-WAL b, flush b", DEFAULTS, PUT_UNLOGGED_A, PUT_UNLOGGED_B, FLUSH_B),
        new Case(
            "atomic_flush: no-WAL a, no-WAL b, flush b",
            ATOMIC,
            PUT_UNLOGGED_A,
            PUT_UNLOGGED_B,
            FLUSH_B),
        new Case(
            "atomic_flush: no-WAL a, no-WAL b, flush both",
            ATOMIC,
            PUT_UNLOGGED_A,
            PUT_UNLOGGED_B,
            store -> store.database.flush(new FlushOptions(), store.families)),
        new Case("manual_wal_flush: put a", MANUAL_WAL, PUT_A),
        new Case(
            "manual_wal_flush: put a, syncWal",
            MANUAL_WAL,
            PUT_A,
            store -> store.database.syncWal()),
        new Case(
            "manual_wal_flush: put a, flushWal(false)",
            MANUAL_WAL,
            PUT_A,
            store -> store.database.flushWal(false)),
        new Case(
            "manual_wal_flush: put a, flushWal(true)",
            MANUAL_WAL,
            PUT_A,
            store -> store.database.flushWal(true)),
        new Case("manual_wal_flush: put a, sync put b", MANUAL_WAL, PUT_A, PUT_SYNCED_B),
        new Case(
            "put a, inverted deleteRange, sync put b",
            DEFAULTS,
            PUT_A,
            ignoreFailure(store -> store.database.deleteRange("z".getBytes(), "y".getBytes())),
            ignoreFailure(PUT_SYNCED_B)),
        new Case(
            "no-WAL a, ingest x",
            DEFAULTS,
            PUT_UNLOGGED_A,
            store -> store.ingestKeys(0, false, "1", List.of("x"))),
        new Case(
            "no-WAL a, ingest A and x",
            DEFAULTS,
            PUT_UNLOGGED_A,
            store -> store.ingestKeys(0, true, "1", List.of("A", "x"))));
  }

  /** These cases crash a copy of the database. */
  private static List<Case> listCopyCases() {
    return List.of(
        new Case(
            "copy: checkpoint of no-WAL a, put b",
            DEFAULTS,
            PUT_UNLOGGED_A,
            PUT_B,
            store -> Checkpoint.create(store.database).createCheckpoint(store.directory + ".copy")),
        new Case(
            "copy: backup with flush of no-WAL a, put b",
            DEFAULTS,
            PUT_UNLOGGED_A,
            PUT_B,
            store -> store.copyThroughBackup(Path.of(store.directory + ".copy"), true, true)),
        new Case(
            "copy: backup without flush of no-WAL a, put b",
            DEFAULTS,
            PUT_UNLOGGED_A,
            PUT_B,
            store -> store.copyThroughBackup(Path.of(store.directory + ".copy"), false, true)),
        new Case(
            "copy: backup with sync=false of no-WAL a, put b",
            DEFAULTS,
            PUT_UNLOGGED_A,
            PUT_B,
            store -> store.copyThroughBackup(Path.of(store.directory + ".copy"), true, false)));
  }

  private static Action ignoreFailure(Action action) {
    return store -> {
      try {
        action.run(store);
      } catch (RocksDBException ignored) {
        // The recovered content shows whether the action had an effect.
      }
    };
  }

  public static List<String> runCases(Path root, boolean isPowerLoss) throws Exception {
    List<String> results = new ArrayList<>();
    for (Case testCase : Stream.concat(listCases().stream(), listCopyCases().stream()).toList()) {
      Path directory = root.resolve("case" + results.size());
      Path image = Path.of(directory + ".image");
      try (TestDatabase store =
          new TestDatabase(directory, testCase.configurer.apply(TestDatabase.createOptions()), 2)) {
        for (Action action : testCase.actions) {
          action.run(store);
        }
        if (testCase.name.startsWith("copy")) {
          TestDatabase.copyImage(Path.of(directory + ".copy"), image, isPowerLoss);
        } else {
          store.copyCrashImage(image, isPowerLoss);
        }
      }
      results.add(testCase.name + ": " + TestDatabase.readContent(image, 2));
    }
    return results;
  }

  /** Opens a WAL whose last record is cut, complete, or followed by zeros. */
  public static List<String> damageWal(Path root) throws Exception {
    List<String> results = new ArrayList<>();
    try (TestDatabase store =
        new TestDatabase(root.resolve("intact"), TestDatabase.createOptions(), 2)) {
      PUT_A.run(store);
      PUT_B.run(store);
    }
    for (WALRecoveryMode mode :
        List.of(WALRecoveryMode.PointInTimeRecovery, WALRecoveryMode.AbsoluteConsistency)) {
      for (int addedBytes : new int[] {-1, 0, 3, 64}) {
        Path image = root.resolve("damaged" + results.size());
        TestDatabase.copyImage(root.resolve("intact"), image, false);
        try (DirectoryStream<Path> wals = Files.newDirectoryStream(image, "*.log")) {
          for (Path wal : wals) {
            byte[] bytes = Files.readAllBytes(wal);
            Files.write(wal, Arrays.copyOf(bytes, bytes.length + addedBytes));
          }
        }
        DBOptions options = TestDatabase.createOptions().setWalRecoveryMode(mode);
        results.add(mode + " " + addedBytes + ": " + TestDatabase.readContent(image, options, 2));
      }
    }
    return results;
  }

  /** {@code destroyDB} deletes files in listing order, so a kill can leave any subset of them. */
  public static List<String> destroyPartly(Path root) throws Exception {
    List<String> results = new ArrayList<>();
    try (TestDatabase store =
        new TestDatabase(root.resolve("destroyed"), TestDatabase.createOptions(), 2)) {
      store.putKey(0, new WriteOptions(), "flushed");
      store.database.flush(new FlushOptions());
      store.putKey(0, new WriteOptions(), "logged");
      store.putKey(1, new WriteOptions(), "logged");
    }
    List<String> kinds = List.of("CURRENT", "MANIFEST", ".log", ".sst");
    for (int mask = 0; mask < 16; mask++) {
      Path image = root.resolve("destroyed" + mask);
      TestDatabase.copyImage(root.resolve("destroyed"), image, false);
      int deletedMask = mask;
      List<String> deletedKinds =
          kinds.stream().filter(kind -> (deletedMask >> kinds.indexOf(kind) & 1) != 0).toList();
      try (Stream<Path> files = Files.list(image)) {
        for (Path file : files.toList()) {
          if (deletedKinds.stream().anyMatch(file.getFileName().toString()::contains)) {
            Files.delete(file);
          }
        }
      }
      results.add(
          "without "
              + deletedKinds
              + ": "
              + TestDatabase.readContent(image, 2)
              + ", then "
              + TestDatabase.readContent(image, 2));
    }
    return results;
  }
}
