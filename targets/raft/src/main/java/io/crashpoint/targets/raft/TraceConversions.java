package io.crashpoint.targets.raft;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.Message;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RecoveredState;
import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.List;

/** Translates the library's values into the trace's. */
public final class TraceConversions {
  private TraceConversions() {}

  /** Returns the nodes whose bits are set in {@code mask}. */
  public static NodeSet toNodeSet(long mask) {
    return NodeSet.of(io.crashpoint.trace.NodeSet.toArray(mask));
  }

  public static io.crashpoint.trace.Configuration convertConfiguration(
      Configuration configuration) {
    return new io.crashpoint.trace.Configuration(
        toMask(configuration.voters()),
        toMask(configuration.outgoingVoters()),
        toMask(configuration.learners()));
  }

  /** Returns the protocol meaning of {@code message}. */
  public static io.crashpoint.trace.Message convertMessage(Message message) {
    Message.Body body = message.body();
    long term = message.term();
    if (body instanceof Message.AppendRequest request) {
      if (request.entries().isEmpty()) {
        return createMessage(Kind.HEARTBEAT, term, false);
      }
      LogEntry last = request.entries().get(request.entries().size() - 1);
      return new io.crashpoint.trace.Message(
          Kind.APPEND_REQUEST, term, last.index(), last.term(), false);
    }
    if (body instanceof Message.AppendAccepted accepted) {
      return new io.crashpoint.trace.Message(
          Kind.APPEND_RESPONSE, term, accepted.matchIndex(), 0, true);
    }
    if (body instanceof Message.AppendRejected) {
      return createMessage(Kind.APPEND_RESPONSE, term, false);
    }
    if (body instanceof Message.VoteRequest request) {
      Kind kind = request.preVote() ? Kind.PRE_VOTE_REQUEST : Kind.VOTE_REQUEST;
      return new io.crashpoint.trace.Message(
          kind, term, request.lastIndex(), request.lastTerm(), false);
    }
    if (body instanceof Message.VoteResponse response) {
      return createMessage(
          response.preVote() ? Kind.PRE_VOTE_RESPONSE : Kind.VOTE_RESPONSE,
          term,
          response.granted());
    }
    if (body instanceof Message.SnapshotChunk chunk) {
      SnapshotMetadata metadata = chunk.metadata();
      return new io.crashpoint.trace.Message(
          Kind.SNAPSHOT_CHUNK, term, metadata.index(), metadata.term(), false);
    }
    return createMessage(
        body instanceof Message.ChunkRequest ? Kind.SNAPSHOT_RESPONSE : Kind.OTHER, term, false);
  }

  static io.crashpoint.trace.LogEntry convertEntry(LogEntry entry) {
    return new io.crashpoint.trace.LogEntry(
        entry.index(),
        entry.term(),
        entry instanceof LogEntry.Command command ? Digests.hashCommand(command.payload()) : 0,
        entry instanceof LogEntry.ConfigurationChange change
            ? convertConfiguration(change.configuration())
            : null);
  }

  static io.crashpoint.trace.SnapshotMetadata convertMetadata(SnapshotMetadata metadata) {
    return new io.crashpoint.trace.SnapshotMetadata(
        metadata.index(), metadata.term(), convertConfiguration(metadata.configuration()));
  }

  static io.crashpoint.trace.RecoveredState convertState(RecoveredState state, StateDigest digest) {
    List<io.crashpoint.trace.LogEntry> entries = new ArrayList<>(state.entries().size());
    long lastIndex = state.baseIndex();
    long lastTerm = state.baseTerm();
    for (LogEntry entry : state.entries()) {
      entries.add(convertEntry(entry));
      lastIndex = entry.index();
      lastTerm = entry.term();
    }
    SnapshotMetadata snapshot = state.snapshot();
    return new io.crashpoint.trace.RecoveredState(
        state.term(),
        state.votedFor(),
        snapshot == null ? null : convertMetadata(snapshot),
        state.baseIndex() + 1,
        entries,
        lastIndex,
        lastTerm,
        snapshot == null ? 0 : snapshot.index(),
        convertConfiguration(state.configuration()),
        digest);
  }

  private static io.crashpoint.trace.Message createMessage(Kind kind, long term, boolean success) {
    return new io.crashpoint.trace.Message(kind, term, 0, 0, success);
  }

  private static long toMask(NodeSet nodes) {
    long mask = 0;
    for (int position = 0; position < nodes.getSize(); position++) {
      mask |= io.crashpoint.trace.NodeSet.createSingleton(nodes.getNodeId(position));
    }
    return mask;
  }
}
