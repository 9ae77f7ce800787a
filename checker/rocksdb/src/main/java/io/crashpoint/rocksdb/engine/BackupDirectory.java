package io.crashpoint.rocksdb.engine;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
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

  /** The backups that were incomplete at the open. RocksDB neither lists nor restores them. */
  private final List<Integer> corruptIds = new ArrayList<>();

  private int lastAllocatedId;

  public BackupDirectory(Path root, boolean shouldSync) throws IOException {
    this.root = root;
    this.shouldSync = shouldSync;
    filesDirectory = root.resolve("private");
    metadataDirectory = root.resolve("meta");
    RecordFiles.createDirectory(filesDirectory);
    RecordFiles.createDirectory(metadataDirectory);
    for (String name : RecordFiles.listNames(metadataDirectory)) {
      if (name.matches("\\d{1,9}")) {
        int id = Integer.parseInt(name);
        (isComplete(id) ? backupIds : corruptIds).add(id);
        lastAllocatedId = Math.max(lastAllocatedId, id);
      }
    }
    backupIds.sort(null);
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
    int id = lastAllocatedId + 1;
    Path target = getFilesDirectory(id);
    DatabaseDirectory.deleteDatabaseFiles(target);
    RecordFiles.createDirectory(target);
    database.runLocked(
        () -> {
          if (shouldFlush) {
            database.flushForExport();
          }
          database.flushWal(true, false);
          DatabaseDirectory.exportLiveFiles(database, target, false, shouldSync);
          Path source = database.getDirectory();
          for (String name : WriteAheadLog.selectNames(RecordFiles.listNames(source))) {
            RecordFiles.copyFile(source.resolve(name), target.resolve(name), shouldSync);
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
    lastAllocatedId = id;
  }

  /** Deletes the database in {@code target} first, and publishes CURRENT last. */
  public void restoreBackup(int id, Path target) throws IOException {
    requireBackup(id);
    List<String> names = readFileNames(id);
    if (corruptIds.contains(id) || names.isEmpty()) {
      throw new StatusException(
          StatusException.Code.CORRUPTION,
          "the metadata of backup " + id + " is damaged or names a missing file");
    }
    RecordFiles.createDirectory(target);
    DatabaseDirectory.deleteDatabaseFiles(target);
    Path temporary = target.resolve("CURRENT.tmp");
    for (String name : names) {
      RecordFiles.copyFile(
          getFilesDirectory(id).resolve(name),
          name.equals(Manifest.CURRENT_NAME) ? temporary : target.resolve(name),
          shouldSync);
    }
    syncDirectory(target);
    RecordFiles.renameFile(temporary, target.resolve(Manifest.CURRENT_NAME));
    syncDirectory(target);
  }

  public void deleteBackup(int id) throws IOException {
    requireBackup(id);
    Files.delete(getMetadataFile(id));
    backupIds.remove(Integer.valueOf(id));
    corruptIds.remove(Integer.valueOf(id));
    DatabaseDirectory.deleteDatabaseFiles(getFilesDirectory(id));
    RecordFiles.deleteIgnoringErrors(getFilesDirectory(id));
  }

  private void requireBackup(int id) throws StatusException {
    if (!backupIds.contains(id) && !corruptIds.contains(id)) {
      throw new StatusException(StatusException.Code.NOT_FOUND, "Backup not found");
    }
  }

  private Path getFilesDirectory(int id) {
    return filesDirectory.resolve(Integer.toString(id));
  }

  private Path getMetadataFile(int id) {
    return metadataDirectory.resolve(Integer.toString(id));
  }

  /** Returns no names if the metadata of the backup {@code id} is damaged. */
  private List<String> readFileNames(int id) throws IOException {
    List<byte[]> records = RecordFiles.readRecords(getMetadataFile(id)).records();
    return records.isEmpty()
        ? List.of()
        : new String(records.get(0), StandardCharsets.US_ASCII).lines().toList();
  }

  private boolean isComplete(int id) throws IOException {
    List<String> names = readFileNames(id);
    try {
      return !names.isEmpty() && RecordFiles.listNames(getFilesDirectory(id)).containsAll(names);
    } catch (NoSuchFileException exception) {
      return false;
    }
  }

  private void syncDirectory(Path directory) throws IOException {
    if (shouldSync) {
      RecordFiles.syncDirectory(directory);
    }
  }
}
