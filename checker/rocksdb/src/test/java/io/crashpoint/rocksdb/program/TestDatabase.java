package io.crashpoint.rocksdb.program;

import io.crashpoint.rocksdb.Engine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.rocksdb.BackupEngine;
import org.rocksdb.BackupEngineOptions;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RestoreOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteOptions;

/** An open database for the differential tests, and the crash images of its directory. */
final class TestDatabase implements AutoCloseable {
  final Path directory;
  final RocksDB database;
  final List<ColumnFamilyHandle> families = new ArrayList<>();

  TestDatabase(Path directory, DBOptions options, int familyCount) throws RocksDBException {
    this(directory, options, createFamilyOptions(), familyCount);
  }

  TestDatabase(
      Path directory, DBOptions options, ColumnFamilyOptions familyOptions, int familyCount)
      throws RocksDBException {
    this.directory = directory;
    List<ColumnFamilyDescriptor> descriptors =
        Stream.of("default", "second", "third")
            .limit(familyCount)
            .map(name -> new ColumnFamilyDescriptor(name.getBytes(), familyOptions))
            .toList();
    database = RocksDB.open(options, directory.toString(), descriptors, families);
  }

  static ColumnFamilyOptions createFamilyOptions() {
    return new ColumnFamilyOptions().setMergeOperator(new StringAppendOperator());
  }

  static DBOptions createOptions() {
    return new DBOptions()
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        .setMaxFileOpeningThreads(1);
  }

  void putKey(int family, WriteOptions options, String key) throws RocksDBException {
    database.put(families.get(family), options, key.getBytes(), "1".getBytes());
  }

  void ingestKeys(int family, boolean shouldMove, String value, Iterable<String> keys)
      throws RocksDBException {
    String path = directory + ".external";
    try (Options options = new Options();
        EnvOptions environmentOptions = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environmentOptions, options)) {
      writer.open(path);
      for (String key : keys) {
        writer.put(key.getBytes(), value.getBytes());
      }
      writer.finish();
    }
    try (IngestExternalFileOptions options =
        new IngestExternalFileOptions().setMoveFiles(shouldMove)) {
      database.ingestExternalFile(families.get(family), List.of(path), options);
    }
  }

  void copyThroughBackup(Path target, boolean shouldFlush, boolean shouldSync) throws Exception {
    Path root = Files.createDirectory(Path.of(target + ".backup"));
    try (BackupEngineOptions options =
            new BackupEngineOptions(root.toString()).setSync(shouldSync);
        BackupEngine engine = BackupEngine.open(Env.getDefault(), options);
        RestoreOptions restoreOptions = new RestoreOptions(false)) {
      engine.createNewBackup(database, shouldFlush);
      engine.restoreDbFromBackup(
          engine.getBackupInfo().get(0).backupId(),
          target.toString(),
          target.toString(),
          restoreOptions);
    }
  }

  String formatContent(ReadOptions options) {
    StringJoiner text = new StringJoiner(" ", "[", "]");
    for (ColumnFamilyHandle family : families) {
      try (RocksIterator iterator = database.newIterator(family, options)) {
        for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
          text.add(
              families.indexOf(family)
                  + ":"
                  + new String(iterator.key())
                  + "="
                  + new String(iterator.value()));
        }
      }
    }
    return text.toString();
  }

  /** Returns the content, or the status code of the failed open. */
  static String readContent(Path directory, int familyCount) {
    return readContent(directory, createOptions(), familyCount);
  }

  static String readContent(Path directory, DBOptions options, int familyCount) {
    try (TestDatabase store = new TestDatabase(directory, options, familyCount)) {
      return store.formatContent(new ReadOptions());
    } catch (RocksDBException exception) {
      return exception.getStatus().getCode().toString();
    }
  }

  /** Copies what a kill would leave of this open database, or with {@code isPowerLoss} less. */
  void copyCrashImage(Path target, boolean isPowerLoss) throws Exception {
    // A background compaction of the real engine would race with the copy.
    boolean shouldPause = database.isOwningHandle() && !Engine.isEmulated(TestDatabase.class);
    if (shouldPause) {
      database.pauseBackgroundWork();
    }
    copyImage(directory, target, isPowerLoss);
    if (shouldPause) {
      database.continueBackgroundWork();
    }
  }

  /** A power loss cuts each file to the size that {@code record-syncs.c} saw at its last sync. */
  static void copyImage(Path source, Path target, boolean isPowerLoss) throws IOException {
    Files.createDirectory(target);
    try (Stream<Path> files = Files.list(source)) {
      // Closing a copy's descriptor of LOCK would release the lock.
      for (Path file :
          files.filter(path -> !path.getFileName().toString().startsWith("LO")).toList()) {
        Path copy =
            Files.copy(
                file, target.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
        if (isPowerLoss) {
          byte[] size =
              (byte[])
                  Files.readAttributes(file, "user:*").getOrDefault("synced", new byte[Long.BYTES]);
          try (FileChannel channel = FileChannel.open(copy, StandardOpenOption.WRITE)) {
            channel.truncate(ByteBuffer.wrap(size).order(ByteOrder.nativeOrder()).getLong());
          }
        }
      }
    }
  }

  @Override
  public void close() {
    families.forEach(ColumnFamilyHandle::close);
    database.close();
  }
}
