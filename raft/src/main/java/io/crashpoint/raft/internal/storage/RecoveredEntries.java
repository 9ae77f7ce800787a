package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.RaftSettings;
import io.crashpoint.raft.internal.Encoding;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the entries that recovery reads. A segment also holds compacted entries, so no more are
 * kept behind the snapshot than a running node keeps.
 */
final class RecoveredEntries {
  private final RaftSettings settings;
  private final Deque<LogEntry> entries = new ArrayDeque<>();
  private @Nullable LogEntry lastDroppedEntry;
  private long bytesBehindSnapshot;
  private long lastTerm = -1;

  RecoveredEntries(RaftSettings settings) {
    this.settings = settings;
  }

  /** Returns the term of the last added entry, or -1 if there is none. */
  long getLastTerm() {
    return lastTerm;
  }

  void addEntry(LogEntry entry, long snapshotIndex) {
    entries.addLast(entry);
    lastTerm = entry.term();
    if (entry.index() > snapshotIndex) {
      return;
    }
    bytesBehindSnapshot += Encoding.getSize(entry);
    while (!entries.isEmpty()
        && (entries.getFirst().index() <= snapshotIndex - settings.retainedEntries()
            || bytesBehindSnapshot > settings.maxBacklogBytes())) {
      lastDroppedEntry = entries.removeFirst();
      bytesBehindSnapshot -= Encoding.getSize(lastDroppedEntry);
    }
  }

  void removeEntries() {
    entries.clear();
    lastDroppedEntry = null;
    bytesBehindSnapshot = 0;
    lastTerm = -1;
  }

  StoredHistory createHistory(@Nullable SnapshotReader snapshot, Segment firstSegment) {
    return new StoredHistory(
        snapshot,
        lastDroppedEntry == null ? firstSegment.getBaseIndex() : lastDroppedEntry.index(),
        lastDroppedEntry == null ? firstSegment.getBaseTerm() : lastDroppedEntry.term(),
        List.copyOf(entries));
  }
}
