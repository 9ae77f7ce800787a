package io.crashpoint.targets.microraft;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A store in memory that follows the contract of {@link RaftStore}, so a finding with it is a bug
 * of the library's core. Like the SQLite store of 0.9, it also drops the log that a complete
 * snapshot contradicts, and the chunks of an incomplete one.
 */
final class ModelStore implements RaftStore {
  private final NavigableMap<Long, LogEntry> entries = new TreeMap<>();
  private final NavigableMap<Long, SortedMap<Integer, SnapshotChunk>> chunks = new TreeMap<>();
  private @Nullable RaftEndpointPersistentState localEndpoint;
  private @Nullable RaftGroupMembersView initialMembers;
  private @Nullable RaftTermPersistentState term;

  Optional<RestoredRaftState> restoreState() {
    if (localEndpoint == null || initialMembers == null || term == null) {
      return Optional.empty();
    }
    chunks
        .values()
        .removeIf(parts -> parts.size() < parts.values().iterator().next().getSnapshotChunkCount());
    SnapshotEntry snapshot = null;
    if (!chunks.isEmpty()) {
      List<SnapshotChunk> newest = List.copyOf(chunks.lastEntry().getValue().values());
      snapshot =
          StoreCodec.FACTORY
              .createSnapshotEntryBuilder()
              .setIndex(newest.get(0).getIndex())
              .setTerm(newest.get(0).getTerm())
              .setGroupMembersView(newest.get(0).getGroupMembersView())
              .setSnapshotChunks(newest)
              .build();
    }
    return Optional.of(
        new RestoredRaftState(
            localEndpoint, initialMembers, term, snapshot, List.copyOf(entries.values())));
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState localEndpoint) {
    this.localEndpoint = localEndpoint;
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView initialMembers) {
    this.initialMembers = initialMembers;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    this.term = term;
  }

  @Override
  public void persistLogEntries(List<LogEntry> appended) {
    appended.forEach(entry -> entries.put(entry.getIndex(), entry));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    SortedMap<Integer, SnapshotChunk> parts =
        chunks.computeIfAbsent(chunk.getIndex(), index -> new TreeMap<>());
    parts.put(chunk.getSnapshotChunkIndex(), chunk);
    LogEntry boundary = entries.get(chunk.getIndex());
    if (parts.size() == chunk.getSnapshotChunkCount()
        && boundary != null
        && boundary.getTerm() != chunk.getTerm()) {
      truncateLogEntriesFrom(chunk.getIndex());
    }
  }

  @Override
  public void truncateLogEntriesFrom(long firstIndex) {
    entries.tailMap(firstIndex, true).clear();
  }

  @Override
  public void truncateLogEntriesUntil(long lastIndex) {
    entries.headMap(lastIndex, true).clear();
    chunks.headMap(lastIndex, false).clear();
  }

  @Override
  public void deleteSnapshotChunks(long snapshotIndex, int chunkCount) {
    chunks.remove(snapshotIndex);
  }

  @Override
  public void flush() {}
}
