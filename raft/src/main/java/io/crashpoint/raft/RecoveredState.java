package io.crashpoint.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node read from its storage. All of it is durable.
 *
 * @param term the current term
 * @param votedFor the vote in that term, or {@link RaftNode#NO_NODE}
 * @param snapshot the snapshot from which the state machine was restored
 * @param baseIndex the index before the first retained entry; at most the snapshot's index
 * @param baseTerm the term at {@code baseIndex}
 * @param entries the whole retained log, which may overlap the snapshot
 * @param configuration the newest configuration in the snapshot and the log
 * @param catchingUp whether the node lost its disk and must catch up before it votes
 */
public record RecoveredState(
    long term,
    int votedFor,
    @Nullable SnapshotMetadata snapshot,
    long baseIndex,
    long baseTerm,
    List<LogEntry> entries,
    Configuration configuration,
    boolean catchingUp) {}
