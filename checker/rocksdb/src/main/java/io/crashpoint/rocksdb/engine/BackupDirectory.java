package io.crashpoint.rocksdb.engine;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The directory of a backup engine. Each backup has its own copy of each table file, whereas
 * RocksDB shares them. Its metadata file is published last, and lists its files.
 */
public final class BackupDirectory {
  private final Path filesDirectory;
  private final Path metadataDirectory;
  private final Path root;
  private final boolean shouldSync;
  private final List<Integer> backupIds = new ArrayList<>();

  public BackupDirectory(Path root, boolean shouldSync) throws IOException {
    this.root = root;
    this.shouldSync = shouldSync;
    filesDirectory = root.resolve("private");
    metadataDirectory = root.resolve("meta");
    RecordFiles.createDirectory(filesDirectory);
    RecordFiles.createDirectory(metadataDirectory);
    RecordFiles.listNames(metadataDirectory).stream()
        .filter(name -> name.matches("\\d{1,9}"))
        .map(Integer::valueOf)
        .sorted()
        .forEach(backupIds::add);
  }

  /** Returns the ids in ascending order. */
  public List<Integer> listBackupIds() {
    return List.copyOf(backupIds);
  }

  /** Returns 0 if there is no backup. */
  public int getLatestId() {
    return backupIds.isEmpty() ? 0 : backupIds.get(backupIds.size() - 1);
  }

  public void createBackup(Database database, boolean shouldFlush) throws IOException {
    int id = getLatestId() + 1;
    Path target = getFilesDirectory(id);
    DatabaseDirectory.deleteDatabaseFiles(target);
    RecordFiles.createDirectory(target);
    Path source = database.getDirectory();
    database.runLocked(
        () -> {
          database.flushFamilies(shouldFlush ? database.listFamilies() : List.of());
          database.flushWal(true, false);
          DatabaseDirectory.exportLiveFiles(database, target, false, shouldSync);
          for (String name : WriteAheadLog.selectNames(RecordFiles.listNames(source))) {
            copyFile(source.resolve(name), target.resolve(name));
          }
        });
    String names = String.join("\n", RecordFiles.listNames(target));
    Path temporary = metadataDirectory.resolve("." + id + ".tmp");
    RecordFiles.writeFile(
        temporary, RecordFiles.encodeRecord(names.getBytes(StandardCharsets.US_ASCII)), shouldSync);
    RecordFiles.renameFile(temporary, getMetadataFile(id));
    for (Path directory : List.of(target, filesDirectory, metadataDirectory, root)) {
      syncDirectory(directory);
    }
    backupIds.add(id);
  }

  /** Deletes the database in {@code target} first, and publishes CURRENT last. */
  public void restoreBackup(int id, Path target) throws IOException {
    requireBackup(id);
    List<byte[]> records = RecordFiles.readRecords(getMetadataFile(id)).records();
    if (records.isEmpty()) {
      throw new StatusException(
          StatusException.Code.CORRUPTION, "the metadata of backup " + id + " is damaged");
    }
    RecordFiles.createDirectory(target);
    DatabaseDirectory.deleteDatabaseFiles(target);
    Path temporary = target.resolve("CURRENT.tmp");
    for (String name : new String(records.get(0), StandardCharsets.US_ASCII).lines().toList()) {
      copyFile(
          getFilesDirectory(id).resolve(name),
          name.equals(Manifest.CURRENT_NAME) ? temporary : target.resolve(name));
    }
    syncDirectory(target);
    RecordFiles.renameFile(temporary, target.resolve(Manifest.CURRENT_NAME));
    syncDirectory(target);
  }

  public void deleteBackup(int id) throws IOException {
    requireBackup(id);
    Files.delete(getMetadataFile(id));
    backupIds.remove(Integer.valueOf(id));
    DatabaseDirectory.deleteDatabaseFiles(getFilesDirectory(id));
    RecordFiles.deleteIgnoringErrors(getFilesDirectory(id));
  }

  private void requireBackup(int id) throws StatusException {
    if (!backupIds.contains(id)) {
      throw new StatusException(StatusException.Code.NOT_FOUND, "Backup not found");
    }
  }

  private Path getFilesDirectory(int id) {
    return filesDirectory.resolve(Integer.toString(id));
  }

  private Path getMetadataFile(int id) {
    return metadataDirectory.resolve(Integer.toString(id));
  }

  private void copyFile(Path source, Path target) throws IOException {
    RecordFiles.writeFile(target, RecordFiles.readFile(source), shouldSync);
  }

  private void syncDirectory(Path directory) throws IOException {
    if (shouldSync) {
      RecordFiles.syncDirectory(directory);
    }
  }
}
