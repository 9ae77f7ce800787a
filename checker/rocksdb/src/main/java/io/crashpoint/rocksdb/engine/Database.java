package io.crashpoint.rocksdb.engine;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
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

  private static final int FILE_DELETION_INTERVAL = 2;

  /** The content of every column family at one sequence number. */
  public record Snapshot(long sequence, Map<ColumnFamily, @Nullable Treap> contentByFamily) {}

  private final EngineHost host;
  private final DatabaseOptions options;
  private final DatabaseFiles files;
  private final Manifest manifest;
  private final FlushQueue flushQueue;
  private final List<Transaction> transactions = new ArrayList<>();
  private @Nullable IOException backgroundError;
  private boolean hasWritesWithoutWal;
  private boolean isFlushPolled;
  private int snapshotCount;
  private boolean closed;

  /** Recovers or creates the database in {@code directory}. */
  public Database(
      EngineHost host, Path directory, DatabaseOptions options, List<FamilyDescriptor> descriptors)
      throws IOException {
    this.host = host;
    this.options = options;
    files = new DatabaseRecovery(directory, options, descriptors).recoverFiles();
    manifest = files.getManifest();
    flushQueue = new FlushQueue(files, options.atomicFlush());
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
    snapshotCount++;
    return new Snapshot(manifest.lastSequence, contentByFamily);
  }

  public void releaseSnapshot() {
    snapshotCount--;
  }

  public void writeBatch(List<Mutation> mutations, boolean usesWal, boolean shouldSync)
      throws IOException {
    if (shouldSync && !usesWal) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT, "Sync writes has to enable WAL.");
    }
    runWrite(
        () -> {
          if (usesWal) {
            byte[] batch = Mutation.encodeBatch(manifest.lastSequence + 1, mutations);
            files.appendBatch(batch, options.manualWalFlush());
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
    if (options.isReadOnly() && shouldFlushBuffer && !shouldSync) {
      return;
    }
    runWrite(
        () -> {
          if (shouldFlushBuffer) {
            files.getWal().flushBuffer();
          }
          if (shouldSync) {
            files.syncWals();
          }
        });
  }

  /** Flushes before a checkpoint or a backup. */
  void flushForExport() throws IOException {
    if (!options.isReadOnly()) {
      requestFlush(listFamilies(), true);
    }
  }

  /** Without {@code shouldWait}, a crash in the next few writes precedes the flush. */
  public void requestFlush(Collection<ColumnFamily> families, boolean shouldWait)
      throws IOException {
    if (!families.stream().allMatch(manifest::hasFamily)) {
      throw new UnsupportedFeatureException("a flush of a dropped column family");
    }
    runWrite(() -> flushQueue.requestFlush(families, shouldWait));
  }

  /**
   * Returns the {@code property} of the flushes. After a result above 0, the next call first
   * advances the oldest flush by one state. So a caller that polls sees each state, and its wait
   * ends no later than the property requires.
   */
  public long pollFlushes(LongSupplier property) {
    if (isFlushPolled) {
      runBackgroundWork(flushQueue::advanceFlush);
    }
    long value = property.getAsLong();
    isFlushPolled = value > 0;
    return value;
  }

  public boolean isFlushPending(ColumnFamily family) {
    return flushQueue.isPending(family);
  }

  public boolean isFlushRunning() {
    return flushQueue.isRunning();
  }

  /** Waits for the requested flushes, and starts no other until the work is continued. */
  public void pauseBackgroundWork() {
    if (!flushQueue.isPaused()) {
      runBackgroundWork(flushQueue::finishFlushes);
    }
    flushQueue.pauseFlushes();
  }

  public void continueBackgroundWork() throws IOException {
    flushQueue.resumeFlushes();
  }

  /** A null {@code firstKey} or {@code lastKey} makes RocksDB flush without a test for overlap. */
  public void compactRange(
      ColumnFamily family, byte @Nullable [] firstKey, byte @Nullable [] lastKey)
      throws IOException {
    runWrite(
        () -> {
          flushQueue.requireUnpaused();
          if (firstKey == null || lastKey == null || family.overlapsMemtable(firstKey, lastKey)) {
            flushAutomatically(family);
          }
          if (family.memtable.isEmpty() && family.tableNumbers.size() > 1) {
            files.replaceTables(family);
            files.commitTables();
          }
        });
  }

  /**
   * RocksDB deletes the compacted files that lie within the range. Here they hold either all of its
   * flushed keys or none. A null {@code beginKey} or {@code endKey} is unbounded.
   */
  public void deleteFilesInRange(
      ColumnFamily family,
      byte @Nullable [] beginKey,
      byte @Nullable [] endKey,
      boolean includesEnd)
      throws IOException {
    if (family.listTableDeletions(beginKey, endKey, includesEnd).isEmpty()
        || !host.selectWrite(Arrays.hashCode(endKey), FILE_DELETION_INTERVAL)) {
      return;
    }
    runWrite(
        () -> {
          List<Mutation> deletions = family.listTableDeletions(beginKey, endKey, includesEnd);
          family.tableNumbers.add(files.writeTable(deletions, false));
          files.commitTables();
          family.loadTable(deletions);
        });
  }

  /** A failure before the manifest is written leaves the database usable. */
  public void ingestTables(ColumnFamily family, List<Path> paths, boolean shouldMove)
      throws IOException {
    if (paths.isEmpty()) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT, "the list of external files is empty");
    }
    List<List<Mutation>> tables = new ArrayList<>();
    for (Path path : paths) {
      tables.add(RecordFiles.readExternalTable(path));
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
                    : files.writeTable(tables.get(index), true));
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
          runWrite(() -> files.createFamily(descriptor));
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
              requestFlush(listFamilies(), true);
            }
          } catch (IOException ignored) {
            // RocksDB ignores the status of this flush.
          }
          closed = true;
          files.close();
        });
    if (snapshotCount > 0) {
      throw new StatusException(
          StatusException.Code.ABORTED, "Cannot close DB with unreleased snapshot.");
    }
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
      family.freezeMemtable(walNumber);
      files.replaceTables(family);
      family.firstWalNumber = walNumber;
    }
    files.startFiles(walNumber);
    manifest.listFamilies().forEach(ColumnFamily::releaseFrozenEntries);
    flushQueue.cancelFlushes();
    backgroundError = null;
  }

  private void applyMutation(Mutation mutation) throws IOException {
    ColumnFamily family = manifest.findFamily(mutation.familyId());
    if (family == null) {
      throw new UnsupportedFeatureException("a write to a dropped column family");
    }
    if (mutation.kind() == Mutation.Kind.SINGLE_DELETE && family.isOverwritten(mutation.key())) {
      throw new UnsupportedFeatureException(
          "a singleDelete after a merge or a second put, after which an older value can return");
    } else if (mutation.kind() == Mutation.Kind.DELETE_RANGE) {
      requireRangeDeletionSupport(family.getDescriptor());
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

  /** A row cache ignores the range deletions in a table file that also has an entry of the key. */
  private void requireRangeDeletionSupport(FamilyDescriptor family) {
    if (options.rowCache() == DatabaseOptions.RowCache.REFUSES_RANGE_DELETIONS
        || family.plainTables()) {
      throw new UnsupportedFeatureException(
          "a deleteRange with a row cache or PlainTableConfig, which current releases of RocksDB refuse");
    } else if (options.rowCache() != DatabaseOptions.RowCache.NONE
        && (snapshotCount > 0 || !family.mergeFunction().equals(MergeFunction.NONE))) {
      throw new UnsupportedFeatureException(
          "a deleteRange with a row cache and a snapshot or a merge operator, after which RocksDB can return a deleted value");
    }
  }

  /**
   * A failure fails only later writes, because RocksDB runs these flushes in the background. They
   * depend on the write's content alone, so a recovery makes the same calls in a probe and in a
   * run.
   */
  private void runBackgroundFlushes(List<Mutation> mutations) {
    if (flushQueue.isPaused()) {
      return;
    }
    HashStream64 stream = Hashing.komihash5_0().hashStream();
    mutations.forEach(
        mutation -> stream.putByteArray(mutation.key()).putByteArray(mutation.value()));
    long hash = stream.getAsLong();
    int earlyIndex =
        !mutations.isEmpty() && host.selectWrite(hash, EARLY_FLUSH_INTERVAL)
            ? Math.floorMod(hash, mutations.size())
            : -1;
    try {
      if (host.selectWrite(hash + 1, DEFERRED_FLUSH_INTERVAL)) {
        flushQueue.finishFlush();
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

  private void runBackgroundWork(EngineHost.Operation operation) {
    try {
      runWrite(operation);
    } catch (IOException ignored) {
      // As in RocksDB, only later writes report the failure.
    }
  }

  private void flushAutomatically(ColumnFamily family) throws IOException {
    flushQueue.requestFlush(options.atomicFlush() ? listFamilies() : List.of(family), true);
  }
}
