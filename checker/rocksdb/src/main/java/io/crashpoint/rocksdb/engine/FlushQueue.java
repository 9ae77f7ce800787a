package io.crashpoint.rocksdb.engine;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/**
 * The flushes that have been requested and are not durable yet. A request freezes the memtable, so
 * no later write is part of it. They run one at a time, as with RocksDB's single flush thread.
 */
final class FlushQueue {
  private final DatabaseFiles files;
  private final boolean atomicFlush;

  /** The families of each flush, oldest first. */
  private final Deque<List<ColumnFamily>> flushes = new ArrayDeque<>();

  private boolean isRunning;
  private int pauseCount;

  FlushQueue(DatabaseFiles files, boolean atomicFlush) {
    this.files = files;
    this.atomicFlush = atomicFlush;
  }

  /** Even with {@code atomic_flush}, only the given {@code families} are flushed. */
  void requestFlush(Collection<ColumnFamily> families, boolean shouldWait) throws IOException {
    if (shouldWait) {
      finishFlushes();
    }
    for (Collection<ColumnFamily> group :
        atomicFlush ? List.of(families) : families.stream().map(List::of).toList()) {
      freezeMemtables(group);
      if (shouldWait) {
        finishFlushes();
      }
    }
  }

  /** Starts the oldest flush, or finishes it if it is running. */
  void advanceFlush() throws IOException {
    if (isRunning) {
      finishFlush();
    } else {
      isRunning = !flushes.isEmpty() && !isPaused();
    }
  }

  /** A flush that fails stays pending. */
  void finishFlush() throws IOException {
    if (!flushes.isEmpty()) {
      requireUnpaused();
      isRunning = false;
      List<ColumnFamily> families =
          flushes.element().stream().filter(files.getManifest()::hasFamily).toList();
      files.flushFrozenMemtables(families, atomicFlush);
      flushes.remove();
    }
  }

  /** Forgets the flushes, after their memtables have been saved in another way. */
  void cancelFlushes() {
    flushes.clear();
    isRunning = false;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Returns whether a flush of {@code family} has yet to start. */
  boolean isPending(ColumnFamily family) {
    return flushes.stream().skip(isRunning ? 1 : 0).anyMatch(group -> group.contains(family));
  }

  boolean isPaused() {
    return pauseCount > 0;
  }

  void pauseFlushes() {
    pauseCount++;
  }

  void resumeFlushes() throws StatusException {
    if (!isPaused()) {
      throw new StatusException(
          StatusException.Code.INVALID_ARGUMENT, "background work is not paused");
    }
    pauseCount--;
  }

  void finishFlushes() throws IOException {
    while (!flushes.isEmpty()) {
      finishFlush();
    }
  }

  void requireUnpaused() {
    if (isPaused()) {
      throw new UnsupportedFeatureException(
          "a wait for a flush or a compaction after pauseBackgroundWork, which blocks until continueBackgroundWork");
    }
  }

  private void freezeMemtables(Collection<ColumnFamily> candidates) throws IOException {
    List<ColumnFamily> families =
        candidates.stream().filter(family -> !family.listActiveEntries().isEmpty()).toList();
    if (families.isEmpty()) {
      return;
    }
    // RocksDB waits for the earlier flush, because a second frozen memtable would stall writes.
    if (families.stream().anyMatch(family -> !family.listFrozenEntries().isEmpty())) {
      finishFlushes();
    }
    files.switchWal();
    families.forEach(family -> family.freezeMemtable(files.getWal().getNumber()));
    flushes.add(families);
  }
}
