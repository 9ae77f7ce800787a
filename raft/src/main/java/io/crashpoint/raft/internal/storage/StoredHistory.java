package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.NodeSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot and the log after recovery. The log contains the snapshot's last entry, or starts
 * right after it.
 *
 * @param snapshot an open reader, which the receiver must close
 */
public record StoredHistory(
    @Nullable SnapshotReader snapshot, long baseIndex, long baseTerm, List<LogEntry> entries) {
  long getLastIndex() {
    return baseIndex + entries.size();
  }

  /** A compacted entry counts as contained unless the base or the snapshot rules it out. */
  boolean containsEntry(long index, long term) {
    if (index < baseIndex) {
      return term <= baseTerm
          && Objects.requireNonNull(snapshot).getMetadata().mayContainEntry(index, term);
    }
    return index <= getLastIndex() && getTerm(index) == term;
  }

  /** Returns whether {@link #containsEntry} is exact for {@code index}. */
  boolean isTermKnown(long index) {
    return index == 0
        || index >= baseIndex
        || index >= Objects.requireNonNull(snapshot).getMetadata().termStarts().get(0).index();
  }

  /** Returns the newest configuration, committed or not. */
  Configuration getConfiguration(NodeSet initialVoters) {
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (entries.get(index) instanceof LogEntry.ConfigurationChange change
          && (snapshot == null || change.index() > snapshot.getMetadata().index())) {
        return change.configuration();
      }
    }
    return snapshot == null
        ? Configuration.ofVoters(initialVoters)
        : snapshot.getMetadata().configuration();
  }

  long getTerm(long index) {
    return index == baseIndex ? baseTerm : entries.get((int) (index - baseIndex - 1)).term();
  }
}
