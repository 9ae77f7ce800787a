package io.crashpoint.trace;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that is read back from a node when its recovery has finished.
 *
 * <p>No rule judges a configuration below {@link ClaimLevel#VOTERS}, nor {@code term} and {@code
 * votedFor} below {@link ClaimLevel#MESSAGES}. Below {@link ClaimLevel#LOG}, {@code logStartIndex}
 * may be the index after the snapshot.
 *
 * @param votedFor the candidate voted for in {@code term}, or {@link NodeSet#NO_NODE}
 * @param snapshot the snapshot in use, or null
 * @param logStartIndex the first index that the library claims its log holds, or would hold if it
 *     is empty
 * @param entries every entry that the log returns from {@code logStartIndex} on, in order, holes
 *     not filled
 * @param lastIndex the last index that the library reports, which it uses in elections
 * @param lastTerm the term that the library reports for {@code lastIndex}
 * @param commitIndex the commit index that the library starts with
 * @param configuration the membership in force
 * @param state the state machine, after it loaded {@code snapshot} and any entries that recovery
 *     applied
 */
public record RecoveredState(
    long term,
    int votedFor,
    @Nullable SnapshotMetadata snapshot,
    long logStartIndex,
    List<LogEntry> entries,
    long lastIndex,
    long lastTerm,
    long commitIndex,
    Configuration configuration,
    StateDigest state) {
  /** Stands for the state of a server at {@link ClaimLevel#CLIENTS}, which is not read back. */
  public static final RecoveredState UNREPORTED =
      new RecoveredState(
          0, NodeSet.NO_NODE, null, 1, List.of(), 0, 0, 0, Configuration.EMPTY, StateDigest.EMPTY);
}
