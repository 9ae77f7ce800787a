package io.crashpoint.rocksdb.engine;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An open database. Writers hold its monitor, also during a sync; readers take none. What RocksDB
 * does on a background thread runs at the end of a write.
 */
public final class Database {
  /** No run fills a memtable, so one write in this many starts a flush. */
  private static final int EARLY_FLUSH_INTERVAL = 32;

  /** The mean number of writes before a flush that nobody waits for. */
  private static final int DEFERRED_FLUSH_INTERVAL = 4;

  /** The content of every column family at one sequence number. */
  public record Snapshot(long sequence, Map<ColumnFamily, @Nullable Treap> contentByFamily) {}

  private final EngineHost host;
  private final DatabaseOptions options;
  private final DatabaseFiles files;
  private final Manifest manifest;
  private final Set<ColumnFamily> deferredFamilies = new LinkedHashSet<>();
  private final List<Transaction> transactions = new ArrayList<>();
  private @Nullable IOException backgroundError;
  private boolean hasWritesWithoutWal;
  private boolean closed;

  /** Recovers or creates the database in {@code directory}. */
  public Database(
      EngineHost host, Path directory, DatabaseOptions options, List<FamilyDescriptor> descriptors)
      throws IOException {
    this.host = host;
    this.options = options;
    files = new DatabaseRecovery(directory, options, descriptors).recoverFiles();
    manifest = files.getManifest();
  }

  public Path getDirectory() {
    return files.getDirectory();
  }

  public DatabaseOptions getOptions() {
    return options;
  }

  public long getLastSequence() {
    return manifest.lastSequence;
  }

  public List<ColumnFamily> listFamilies() {
    return List.copyOf(manifest.listFamilies());
  }

  public ColumnFamily getFamily(byte[] name) {
    return Objects.requireNonNull(manifest.findFamily(name));
  }

  public ColumnFamily getDefaultFamily() {
    return Objects.requireNonNull(manifest.findFamily(0));
  }

  public List<Path> listTables(ColumnFamily family) {
    return family.tableNumbers.stream().map(files::getTablePath).toList();
  }

  /** With {@code persistedOnly}, the memtable is skipped if some write has skipped the WAL. */
  public @Nullable Treap getContent(ColumnFamily family, boolean persistedOnly) {
    requireOpen();
    return persistedOnly && hasWritesWithoutWal ? family.flushedContent : family.content;
  }

  public Snapshot createSnapshot() {
    Map<ColumnFamily, @Nullable Treap> contentByFamily = new HashMap<>();
    manifest.listFamilies().forEach(family -> contentByFamily.put(family, family.content));
    return new Snapshot(manifest.lastSequence, contentByFamily);
  }

  public void writeBatch(List<Mutation> mutations, boolean usesWal, boolean shouldSync)
      throws IOException {
    if (shouldSync && !usesWal) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT, "Sync writes has to enable WAL.");
    } else if (options.access() == DatabaseOptions.Access.TRANSACTIONAL
        && mutations.stream().anyMatch(mutation -> mutation.kind() == Mutation.Kind.DELETE_RANGE)) {
      throw new StatusException(
          StatusException.Code.NOT_SUPPORTED, "an OptimisticTransactionDB deletes no ranges");
    }
    runWrite(
        () -> {
          if (usesWal) {
            byte[] batch = Mutation.encodeBatch(manifest.lastSequence + 1, mutations);
            files.getWal().appendBatch(batch, options.manualWalFlush());
          }
          if (shouldSync) {
            flushWal(true, true);
          }
          hasWritesWithoutWal |= !usesWal;
          for (Mutation mutation : mutations) {
            applyMutation(mutation);
          }
          runBackgroundFlushes(mutations);
        });
  }

  /** RocksDB's {@code SyncWAL} syncs without flushing the buffer of {@code manual_wal_flush}. */
  public void flushWal(boolean shouldFlushBuffer, boolean shouldSync) throws IOException {
    runWrite(
        () -> {
          if (shouldFlushBuffer) {
            files.getWal().flushBuffer();
          }
          if (shouldSync) {
            files.getWal().syncFile();
          }
        });
  }

  /** Even with {@code atomic_flush}, only the given {@code families} are flushed. */
  public void flushFamilies(Collection<ColumnFamily> families) throws IOException {
    runWrite(
        () -> {
          finishDeferredFlush();
          flushMemtables(families);
        });
  }

  /** Requests a flush without waiting for it, so a crash in the next few writes precedes it. */
  public void deferFlush(Collection<ColumnFamily> families) throws IOException {
    runWrite(() -> deferredFamilies.addAll(families));
  }

  /** Completes the flush of {@link #deferFlush}, for a caller that waits for background work. */
  public void waitForBackgroundWork() throws IOException {
    if (!deferredFamilies.isEmpty() && backgroundError == null) {
      flushFamilies(List.of());
    }
  }

  /** A null {@code firstKey} or {@code lastKey} makes RocksDB flush without a test for overlap. */
  public void compactRange(
      ColumnFamily family, byte @Nullable [] firstKey, byte @Nullable [] lastKey)
      throws IOException {
    runWrite(
        () -> {
          if (firstKey == null || lastKey == null || family.overlapsMemtable(firstKey, lastKey)) {
            flushAutomatically(family);
          }
          if (family.memtable.isEmpty() && family.tableNumbers.size() > 1) {
            files.replaceTables(family);
            files.commitTables();
          }
        });
  }

  /** A failure before the manifest is written leaves the database usable. */
  public void ingestTables(ColumnFamily family, List<Path> paths, boolean shouldMove)
      throws IOException {
    List<List<Mutation>> tables = new ArrayList<>();
    for (Path path : paths) {
      tables.add(RecordFiles.readTable(path));
    }
    runLocked(
        () -> {
          boolean overlapping =
              tables.stream()
                  .anyMatch(
                      table ->
                          family.overlapsMemtable(
                              table.get(0).key(), table.get(table.size() - 1).key()));
          runWrite(overlapping ? () -> flushAutomatically(family) : () -> {});
          List<Long> numbers = new ArrayList<>();
          for (int index = 0; index < paths.size(); index++) {
            numbers.add(
                shouldMove
                    ? files.linkTable(paths.get(index))
                    : files.writeTable(tables.get(index)));
          }
          runWrite(
              () -> {
                family.tableNumbers.addAll(numbers);
                files.commitTables();
                tables.forEach(family::loadTable);
              });
        });
    if (shouldMove) {
      paths.forEach(RecordFiles::deleteIgnoringErrors);
    }
  }

  public ColumnFamily createFamily(FamilyDescriptor descriptor) throws IOException {
    runLocked(
        () -> {
          if (manifest.findFamily(descriptor.name()) != null) {
            throw new StatusException(
                StatusException.Code.INVALID_ARGUMENT, "Column family already exists");
          }
          runWrite(
              () -> {
                ColumnFamily family = manifest.addFamily(descriptor);
                family.firstWalNumber = files.getWal().getNumber();
                try {
                  files.appendToManifest();
                } catch (IOException exception) {
                  manifest.removeFamily(family);
                  throw exception;
                }
              });
        });
    return getFamily(descriptor.name());
  }

  public void dropFamily(ColumnFamily family) throws IOException {
    if (family.getId() == 0 || manifest.findFamily(family.getId()) == null) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT, "cannot drop column family " + family.getId());
    }
    runWrite(
        () -> {
          manifest.removeFamily(family);
          deferredFamilies.remove(family);
          files.appendToManifest();
          files.deleteObsoleteFiles();
        });
  }

  /**
   * Flushes only if some write has skipped the WAL; otherwise a deferred flush is cancelled. The
   * WAL is not synced.
   */
  public void closeDatabase() throws IOException {
    runLocked(
        () -> {
          try {
            if (hasWritesWithoutWal && !options.avoidFlushDuringShutdown()) {
              flushFamilies(listFamilies());
            }
          } catch (IOException ignored) {
            // RocksDB ignores the status of this flush.
          }
          closed = true;
          files.close();
        });
  }

  /** Throws {@link InvalidAccessException} if this database has been closed. */
  public void requireOpen() {
    if (closed) {
      throw new InvalidAccessException("a closed database");
    }
  }

  DatabaseFiles getFiles() {
    return files;
  }

  /** Returns the transactions that are told of each write. */
  List<Transaction> getTransactions() {
    return transactions;
  }

  void runLocked(EngineHost.Operation operation) throws IOException {
    host.runLocked(
        this,
        () -> {
          requireOpen();
          operation.run();
        });
  }

  /** After a failure of {@code operation}, every later write fails, unless the disk was full. */
  private void runWrite(EngineHost.Operation operation) throws IOException {
    runLocked(
        () -> {
          if (options.isReadOnly()) {
            throw new StatusException(
                StatusException.Code.NOT_SUPPORTED, "Not supported operation in read only mode.");
          } else if (backgroundError != null && !StatusException.isNoSpace(backgroundError)) {
            throw backgroundError;
          }
          try {
            if (backgroundError != null) {
              resumeAfterFullDisk();
            }
            operation.run();
          } catch (IOException exception) {
            backgroundError = exception;
            throw exception;
          }
        });
  }

  /** Like RocksDB's automatic recovery, this saves the memtables and abandons the WAL. */
  private void resumeAfterFullDisk() throws IOException {
    long walNumber = manifest.allocateFileNumber();
    for (ColumnFamily family : manifest.listFamilies()) {
      files.replaceTables(family);
      family.firstWalNumber = walNumber;
    }
    files.startFiles(walNumber);
    manifest.listFamilies().forEach(ColumnFamily::clearMemtable);
    backgroundError = null;
  }

  private void applyMutation(Mutation mutation) throws IOException {
    ColumnFamily family = manifest.findFamily(mutation.familyId());
    if (family == null) {
      throw new UnsupportedFeatureException("a write to a dropped column family");
    }
    manifest.lastSequence++;
    if (mutation.kind() == Mutation.Kind.DELETE_RANGE
        && Arrays.compareUnsigned(mutation.key(), mutation.value()) > 0) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT, "end key comes before start key");
    }
    family.addToMemtable(mutation);
    transactions.forEach(transaction -> transaction.recordWrite(mutation));
  }

  /**
   * A failure fails only later writes, because RocksDB runs these flushes in the background. They
   * depend on the write's content alone, so a recovery makes the same calls in a probe and in a
   * run.
   */
  private void runBackgroundFlushes(List<Mutation> mutations) {
    HashStream64 stream = Hashing.komihash5_0().hashStream();
    mutations.forEach(
        mutation -> stream.putByteArray(mutation.key()).putByteArray(mutation.value()));
    long hash = stream.getAsLong();
    int earlyIndex =
        !mutations.isEmpty() && host.selectWrite(hash, EARLY_FLUSH_INTERVAL)
            ? Math.floorMod(hash, mutations.size())
            : -1;
    try {
      if (!deferredFamilies.isEmpty() && host.selectWrite(hash + 1, DEFERRED_FLUSH_INTERVAL)) {
        finishDeferredFlush();
      }
      for (int index = 0; index < mutations.size(); index++) {
        ColumnFamily family =
            Objects.requireNonNull(manifest.findFamily(mutations.get(index).familyId()));
        if (index == earlyIndex
            || family.getMemtableBytes() >= family.getDescriptor().writeBufferBytes()) {
          flushAutomatically(family);
        }
      }
    } catch (IOException exception) {
      backgroundError = exception;
    }
  }

  private void finishDeferredFlush() throws IOException {
    flushMemtables(List.copyOf(deferredFamilies));
    deferredFamilies.clear();
  }

  private void flushAutomatically(ColumnFamily family) throws IOException {
    flushMemtables(options.atomicFlush() ? listFamilies() : List.of(family));
  }

  private void flushMemtables(Collection<ColumnFamily> families) throws IOException {
    if (options.atomicFlush()) {
      files.flushMemtables(families, true);
    } else {
      for (ColumnFamily family : families) {
        files.flushMemtables(List.of(family), false);
      }
    }
  }
}
