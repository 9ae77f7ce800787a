package io.crashpoint.rocksdb.engine;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The files of one open database. A table file and its directory entry are synced before the
 * manifest names it, and a file is deleted only after the manifest that drops it is synced.
 */
final class DatabaseFiles implements Closeable {
  private static final int COMPACTION_TABLE_COUNT = 4;

  private final Path directory;
  private final Manifest manifest;
  private final @Nullable FileChannel lockFile;
  private long manifestNumber;
  private @Nullable FileChannel manifestFile;
  private @Nullable WriteAheadLog wal;

  /** A read-only database has no {@code lockFile}. */
  DatabaseFiles(Path directory, Manifest manifest, @Nullable FileChannel lockFile) {
    this.directory = directory;
    this.manifest = manifest;
    this.lockFile = lockFile;
  }

  Path getDirectory() {
    return directory;
  }

  Manifest getManifest() {
    return manifest;
  }

  WriteAheadLog getWal() {
    return Objects.requireNonNull(wal);
  }

  String getManifestName() {
    return "MANIFEST-" + Manifest.formatFileNumber(manifestNumber);
  }

  Path getTablePath(long number) {
    return directory.resolve(Manifest.formatFileNumber(number) + ".sst");
  }

  /** Publishes the state in a new manifest, and continues with the new WAL {@code walNumber}. */
  void startFiles(long walNumber) throws IOException {
    replaceManifest();
    closeWal();
    wal = new WriteAheadLog(directory, walNumber);
    deleteObsoleteFiles();
  }

  void replaceManifest() throws IOException {
    if (manifestFile != null) {
      manifestFile.close();
    }
    manifestNumber = manifest.allocateFileNumber();
    manifestFile = RecordFiles.createFile(directory.resolve(getManifestName()));
    appendToManifest();
    Path temporary = directory.resolve(Manifest.formatFileNumber(manifestNumber) + ".dbtmp");
    RecordFiles.writeFile(temporary, encodeCurrent(), true);
    // RocksDB omits this sync. Under the model portable, that gap would be blamed on the caller.
    RecordFiles.syncDirectory(directory);
    RecordFiles.renameFile(temporary, directory.resolve(Manifest.CURRENT_NAME));
    RecordFiles.syncDirectory(directory);
  }

  /** Returns the content of the file CURRENT. */
  byte[] encodeCurrent() {
    return (getManifestName() + "\n").getBytes(StandardCharsets.US_ASCII);
  }

  void appendToManifest() throws IOException {
    FileChannel file = Objects.requireNonNull(manifestFile);
    RecordFiles.appendBytes(file, manifest.encodeRecord());
    file.force(false);
  }

  /** Writes the memtables of {@code candidates} to table files, and publishes them atomically. */
  void flushMemtables(Collection<ColumnFamily> candidates, boolean atomicFlush) throws IOException {
    List<ColumnFamily> families =
        candidates.stream().filter(family -> !family.memtable.isEmpty()).toList();
    if (families.isEmpty()) {
      return;
    }
    if (getWal().hasRecords()) {
      try (WriteAheadLog closedWal = getWal()) {
        closedWal.flushBuffer();
        wal = new WriteAheadLog(directory, manifest.allocateFileNumber());
        if (manifest.listFamilies().size() > 1 || atomicFlush) {
          closedWal.syncFile();
        }
      }
    }
    for (ColumnFamily family : families) {
      writeMemtable(family);
    }
    for (ColumnFamily family : manifest.listFamilies()) {
      if (family.memtable.isEmpty() || families.contains(family)) {
        family.firstWalNumber = getWal().getNumber();
      }
    }
    commitTables();
    families.forEach(ColumnFamily::clearMemtable);
  }

  void writeMemtable(ColumnFamily family) throws IOException {
    if (family.tableNumbers.size() + 1 >= COMPACTION_TABLE_COUNT
        && family.getDescriptor().automaticCompaction()) {
      replaceTables(family);
    } else {
      family.tableNumbers.add(writeTable(family.memtable));
    }
  }

  /** Writes the whole content of {@code family}, with its memtable, to one table file. */
  void replaceTables(ColumnFamily family) throws IOException {
    List<Mutation> entries = new ArrayList<>();
    Treap.visitEntries(
        family.content,
        (key, value) -> entries.add(new Mutation(Mutation.Kind.PUT, 0, key, value)));
    List<Long> numbers = entries.isEmpty() ? List.of() : List.of(writeTable(entries));
    family.tableNumbers.clear();
    family.tableNumbers.addAll(numbers);
  }

  /** Returns the number of a new, synced table file with {@code mutations}. */
  long writeTable(List<Mutation> mutations) throws IOException {
    long number = manifest.allocateFileNumber();
    RecordFiles.writeFile(getTablePath(number), RecordFiles.encodeTable(mutations), true);
    return number;
  }

  /** Returns the number of a new, synced table file that is a hard link to {@code source}. */
  long linkTable(Path source) throws IOException {
    long number = manifest.allocateFileNumber();
    Path link = Files.createLink(getTablePath(number), source);
    try (FileChannel file = RecordFiles.openFile(link, StandardOpenOption.WRITE)) {
      file.force(false);
    }
    return number;
  }

  void commitTables() throws IOException {
    RecordFiles.syncDirectory(directory);
    appendToManifest();
    deleteObsoleteFiles();
  }

  void deleteObsoleteFiles() {
    Set<Long> liveNumbers = new HashSet<>(Set.of(manifestNumber));
    manifest.listFamilies().forEach(family -> liveNumbers.addAll(family.tableNumbers));
    long firstWalNumber = manifest.findFirstLiveWal();
    for (String name : RecordFiles.listNamesIgnoringErrors(directory)) {
      long number = Manifest.parseFileNumber(name);
      if (number >= 0
          && (name.endsWith(WriteAheadLog.SUFFIX)
              ? number < firstWalNumber
              : !liveNumbers.contains(number))) {
        RecordFiles.deleteIgnoringErrors(directory.resolve(name));
      }
    }
  }

  @Override
  public void close() throws IOException {
    FileChannel lastManifestFile = manifestFile;
    try (lockFile;
        lastManifestFile) {
      closeWal();
    }
  }

  private void closeWal() throws IOException {
    WriteAheadLog lastWal = wal;
    wal = null;
    if (lastWal != null) {
      lastWal.close();
    }
  }
}
