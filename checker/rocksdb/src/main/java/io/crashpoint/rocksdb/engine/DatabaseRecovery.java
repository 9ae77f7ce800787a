package io.crashpoint.rocksdb.engine;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Opens a database: reads its manifest and table files, replays its WALs, and saves the result. */
final class DatabaseRecovery {
  private final Path directory;
  private final DatabaseOptions options;
  private final List<FamilyDescriptor> descriptors;

  /** Whether the replay has met a damaged record, and no later record has continued before it. */
  private boolean replayStopped;

  private long damagedWalNumber;
  private long nextSequence = -1;

  DatabaseRecovery(Path directory, DatabaseOptions options, List<FamilyDescriptor> descriptors) {
    this.directory = directory;
    this.options = options;
    this.descriptors = descriptors;
  }

  /** Returns the open files. A failure leaves none open. */
  DatabaseFiles recoverFiles() throws IOException {
    if (descriptors.stream()
        .noneMatch(family -> Arrays.equals(family.name(), FamilyDescriptor.getDefaultName()))) {
      throw createInvalidArgument("Default column family not specified");
    }
    FileChannel lockFile = null;
    if (!options.isReadOnly()) {
      RecordFiles.createDirectory(directory);
      lockFile = DatabaseDirectory.lockDirectory(directory);
    }
    DatabaseFiles files = new DatabaseFiles(directory, new Manifest(), lockFile);
    try {
      recoverContent(files);
      return files;
    } catch (IOException exception) {
      try (files) {
        throw exception;
      }
    }
  }

  private void recoverContent(DatabaseFiles files) throws IOException {
    Manifest manifest = files.getManifest();
    List<String> fileNames = RecordFiles.listNames(directory);
    List<String> walNames = WriteAheadLog.selectNames(fileNames);
    if (options.isReadOnly() || fileNames.contains(Manifest.CURRENT_NAME)) {
      if (!options.isReadOnly() && options.errorIfExists()) {
        throw createInvalidArgument(directory + ": exists (error_if_exists is true)");
      }
      files.readManifest();
    } else if (options.createIfMissing()) {
      createDatabase(files, walNames);
    } else {
      throw createInvalidArgument(
          directory + "/CURRENT: does not exist (create_if_missing is false)");
    }
    assignDescriptors(manifest);
    for (ColumnFamily family : manifest.listFamilies()) {
      loadTables(files, family);
    }
    for (String name : walNames) {
      replayWal(manifest, name);
    }
    checkTablesAgainstWal(manifest);
    if (!options.isReadOnly()) {
      fileNames.forEach(name -> manifest.reserveFileNumber(Manifest.parseFileNumber(name)));
      saveRecoveredState(files);
    }
    createMissingFamilies(files);
  }

  private void createDatabase(DatabaseFiles files, List<String> walNames) throws IOException {
    files
        .getManifest()
        .addFamily(FamilyDescriptor.createDefault(FamilyDescriptor.getDefaultName()));
    if (!walNames.isEmpty()) {
      // RocksDB creates the empty database before it rejects the WAL, so a second open replays it.
      files.replaceManifest();
      throw new StatusException(
          StatusException.Code.CORRUPTION,
          "While creating a new Db, wal_dir contains existing log files: " + walNames.get(0));
    }
  }

  private void assignDescriptors(Manifest manifest) throws IOException {
    List<ColumnFamily> unopenedFamilies = new ArrayList<>(manifest.listFamilies());
    for (FamilyDescriptor descriptor : descriptors) {
      ColumnFamily family = manifest.findFamily(descriptor.name());
      if (family != null) {
        family.setDescriptor(descriptor);
        unopenedFamilies.remove(family);
      }
    }
    if (!unopenedFamilies.isEmpty() && !options.isReadOnly()) {
      throw createInvalidArgument(
          "Column families not opened: " + formatName(unopenedFamilies.get(0).getDescriptor()));
    }
    unopenedFamilies.forEach(manifest::removeFamily);
  }

  private static void loadTables(DatabaseFiles files, ColumnFamily family) throws IOException {
    for (long number : family.tableNumbers) {
      try {
        family.loadTable(RecordFiles.readTable(files.getTablePath(number)));
      } catch (NoSuchFileException exception) {
        throw new StatusException(
            StatusException.Code.CORRUPTION, files.getTablePath(number) + " is missing");
      }
    }
  }

  /** Point-in-time recovery: after a damaged record, only a consecutive sequence number resumes. */
  private void replayWal(Manifest manifest, String name) throws IOException {
    long number = Manifest.parseFileNumber(name);
    if (number < manifest.findFirstLiveWal()) {
      return;
    }
    RecordFiles.Content content = RecordFiles.readRecords(directory.resolve(name));
    for (byte[] batch : content.records()) {
      if (replayStopped && Mutation.decodeSequence(batch) != nextSequence) {
        break;
      }
      replayStopped = false;
      nextSequence = Mutation.decodeSequence(batch);
      for (Mutation mutation : Mutation.decodeBatch(batch)) {
        manifest.lastSequence = Math.max(manifest.lastSequence, nextSequence++);
        ColumnFamily family = manifest.findFamily(mutation.familyId());
        if (family != null && number >= family.firstWalNumber) {
          family.addToMemtable(mutation);
        }
      }
    }
    if (options.absoluteConsistency() && !content.isComplete() && !content.hasZeroHeader()) {
      throw new StatusException(StatusException.Code.CORRUPTION, name + " has a damaged record");
    }
    if (!replayStopped && !content.isComplete()) {
      replayStopped = true;
      damagedWalNumber = number;
    }
  }

  /**
   * Refuses families that disagree after a damaged WAL. With {@code avoid_flush_during_recovery},
   * crashes alone can leave a torn WAL behind a table file, which is no fault of the caller.
   */
  private void checkTablesAgainstWal(Manifest manifest) throws StatusException {
    if (!replayStopped || options.avoidFlushDuringRecovery()) {
      return;
    }
    for (ColumnFamily family : manifest.listFamilies()) {
      if (family.firstWalNumber > damagedWalNumber && !family.tableNumbers.isEmpty()) {
        throw new StatusException(
            StatusException.Code.CORRUPTION,
            "SST file is ahead of WALs in CF " + formatName(family.getDescriptor()));
      }
    }
  }

  /** The database already exists, so a crash can leave it with only some of its families. */
  private void createMissingFamilies(DatabaseFiles files) throws IOException {
    for (FamilyDescriptor descriptor : descriptors) {
      if (files.getManifest().findFamily(descriptor.name()) == null) {
        if (options.isReadOnly() || !options.createMissingFamilies()) {
          throw createInvalidArgument("Column family not found: " + formatName(descriptor));
        }
        files.createFamily(descriptor);
      }
    }
  }

  private void saveRecoveredState(DatabaseFiles files) throws IOException {
    long walNumber = files.getManifest().allocateFileNumber();
    for (ColumnFamily family : files.getManifest().listFamilies()) {
      if (!family.memtable.isEmpty() && !options.avoidFlushDuringRecovery()) {
        family.freezeMemtable(walNumber);
        files.writeFrozenMemtable(family);
        family.releaseFrozenEntries();
      }
      if (family.memtable.isEmpty()) {
        family.firstWalNumber = walNumber;
      }
    }
    files.startFiles(walNumber);
    if (replayStopped && files.getManifest().findFirstLiveWal() < walNumber) {
      // The damaged WAL stays, so the next replay needs a consecutive record to pass it.
      files.getWal().appendBatch(Mutation.encodeBatch(nextSequence, List.of()), false);
      files.getWal().syncFile();
    }
  }

  private static String formatName(FamilyDescriptor descriptor) {
    return new String(descriptor.name(), StandardCharsets.UTF_8);
  }

  private static StatusException createInvalidArgument(String message) {
    return new StatusException(StatusException.Code.INVALID_ARGUMENT, message);
  }
}
