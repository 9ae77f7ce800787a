package io.crashpoint.rocksdb.engine;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Operations on the whole directory of a database. */
public final class DatabaseDirectory {
  private static final String LOCK_NAME = "LOCK";

  private DatabaseDirectory() {}

  public static List<byte[]> listFamilyNames(Path directory) throws IOException {
    Manifest manifest = new Manifest();
    manifest.readCurrent(directory);
    return manifest.listFamilies().stream().map(family -> family.getDescriptor().name()).toList();
  }

  /** Deletes the files in listing order and syncs nothing, like RocksDB's {@code DestroyDB}. */
  public static void destroyDatabase(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return;
    }
    FileChannel lockFile = lockDirectory(directory);
    try (lockFile) {
      deleteDatabaseFiles(directory);
    }
    RecordFiles.deleteIgnoringErrors(directory.resolve(LOCK_NAME));
    RecordFiles.deleteIgnoringErrors(directory);
  }

  /** Syncs {@code target} after the rename, but not its parent, as RocksDB does. */
  public static void createCheckpoint(Database database, Path target) throws IOException {
    if (Files.exists(target)) {
      throw new StatusException(StatusException.Code.INVALID_ARGUMENT, "Directory exists");
    }
    Path temporary = target.resolveSibling(target.getFileName() + ".tmp");
    deleteDatabaseFiles(temporary);
    RecordFiles.createDirectory(temporary);
    database.runLocked(
        () -> {
          database.flushForExport();
          exportLiveFiles(database, temporary, true, true);
        });
    // RocksDB omits this sync. Under the model portable, that gap would be blamed on the caller.
    RecordFiles.syncDirectory(temporary);
    RecordFiles.renameFile(temporary, target);
    RecordFiles.syncDirectory(target);
  }

  /** Returns the open lock file. */
  static FileChannel lockDirectory(Path directory) throws IOException {
    Path path = directory.resolve(LOCK_NAME);
    FileChannel file =
        RecordFiles.openFile(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      file.tryLock();
      return file;
    } catch (OverlappingFileLockException | IOException exception) {
      try (file) {
        throw new IOException("lock hold by current process: " + path, exception);
      }
    }
  }

  /** Ignores a failed listing, and continues after a failed deletion, as RocksDB does. */
  static void deleteDatabaseFiles(Path directory) throws IOException {
    IOException firstError = null;
    for (String name : RecordFiles.listNamesIgnoringErrors(directory)) {
      if (name.equals(Manifest.CURRENT_NAME) || Manifest.parseFileNumber(name) >= 0) {
        try {
          Files.delete(directory.resolve(name));
        } catch (IOException exception) {
          firstError = firstError == null ? exception : firstError;
        }
      }
    }
    if (firstError != null) {
      throw firstError;
    }
  }

  /**
   * Gives {@code target} the table files, the manifest and CURRENT. The caller holds the monitor.
   */
  static void exportLiveFiles(
      Database database, Path target, boolean shouldLink, boolean shouldSync) throws IOException {
    if (database.getOptions().isReadOnly()
        && database.listFamilies().stream().anyMatch(family -> !family.memtable.isEmpty())) {
      throw new UnsupportedFeatureException(
          "a copy of a read-only database with writes in its WAL, which only some releases include");
    }
    for (ColumnFamily family : database.listFamilies()) {
      for (Path table : database.listTables(family)) {
        Path copy = target.resolve(table.getFileName());
        if (shouldLink) {
          Files.createLink(copy, table);
        } else {
          RecordFiles.copyFile(table, copy, shouldSync);
        }
      }
    }
    DatabaseFiles files = database.getFiles();
    // The manifest of a read-only database also names the families that were not opened.
    byte[] manifest =
        database.getOptions().isReadOnly()
            ? RecordFiles.readFile(database.getDirectory().resolve(files.getManifestName()))
            : files.getManifest().encodeRecord();
    RecordFiles.writeFile(target.resolve(files.getManifestName()), manifest, shouldSync);
    RecordFiles.writeFile(target.resolve(Manifest.CURRENT_NAME), files.encodeCurrent(), shouldSync);
  }
}
