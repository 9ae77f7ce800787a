package io.crashpoint.targets.microraft;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import io.microraft.RaftEndpoint;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Translates the library's values into the trace's. */
final class TraceConversions {
  private TraceConversions() {}

  static Message convertMessage(RaftMessage message) {
    long term = message.getTerm();
    if (message instanceof AppendEntriesRequest request) {
      List<LogEntry> entries = request.getLogEntries();
      if (entries.isEmpty()) {
        return new Message(Kind.HEARTBEAT, term, 0, 0, false);
      }
      LogEntry last = entries.get(entries.size() - 1);
      return new Message(Kind.APPEND_REQUEST, term, last.getIndex(), last.getTerm(), false);
    } else if (message instanceof AppendEntriesSuccessResponse response) {
      return new Message(Kind.APPEND_RESPONSE, term, response.getLastLogIndex(), 0, true);
    } else if (message instanceof AppendEntriesFailureResponse) {
      return new Message(Kind.APPEND_RESPONSE, term, 0, 0, false);
    } else if (message instanceof VoteRequest request) {
      return new Message(
          Kind.VOTE_REQUEST, term, request.getLastLogIndex(), request.getLastLogTerm(), false);
    } else if (message instanceof VoteResponse response) {
      return new Message(Kind.VOTE_RESPONSE, term, 0, 0, response.isGranted());
    } else if (message instanceof PreVoteRequest request) {
      return new Message(
          Kind.PRE_VOTE_REQUEST, term, request.getLastLogIndex(), request.getLastLogTerm(), false);
    } else if (message instanceof PreVoteResponse response) {
      return new Message(Kind.PRE_VOTE_RESPONSE, term, 0, 0, response.isGranted());
    } else if (message instanceof InstallSnapshotRequest request) {
      return new Message(
          Kind.SNAPSHOT_CHUNK, term, request.getSnapshotIndex(), request.getSnapshotTerm(), false);
    }
    Kind kind = message instanceof InstallSnapshotResponse ? Kind.SNAPSHOT_RESPONSE : Kind.OTHER;
    return new Message(kind, term, 0, 0, false);
  }

  static Configuration convertMembers(RaftGroupMembers members) {
    return convertMembers(members.getMembers(), members.getVotingMembers());
  }

  private static Configuration convertMembers(
      Collection<RaftEndpoint> members, Collection<RaftEndpoint> votingMembers) {
    long voters = Endpoint.toNodeSet(votingMembers);
    return new Configuration(voters, 0, Endpoint.toNodeSet(members) & ~voters);
  }

  static io.crashpoint.trace.LogEntry convertEntry(LogEntry entry) {
    Object operation = entry.getOperation();
    return new io.crashpoint.trace.LogEntry(
        entry.getIndex(),
        entry.getTerm(),
        operation instanceof byte[] command && command.length > 0
            ? Digests.hashCommand(command)
            : 0,
        operation instanceof UpdateRaftGroupMembersOp change
            ? convertMembers(change.getMembers(), change.getVotingMembers())
            : null);
  }

  static SnapshotMetadata convertSnapshot(BaseLogEntry snapshot, RaftGroupMembersView view) {
    return new SnapshotMetadata(
        snapshot.getIndex(),
        snapshot.getTerm(),
        convertMembers(view.getMembers(), view.getVotingMembers()));
  }

  /** Reads back what the library, not its store, holds after a recovery. */
  static RecoveredState convertState(RaftState state, StateDigest digest) {
    RaftLog log = state.log();
    List<io.crashpoint.trace.LogEntry> entries = new ArrayList<>();
    for (long index = log.snapshotIndex() + 1; log.containsLogEntry(index); index++) {
      entries.add(convertEntry(log.getLogEntry(index)));
    }
    SnapshotEntry snapshot = log.snapshotEntry();
    return new RecoveredState(
        state.term(),
        Endpoint.toNodeId(state.votedEndpoint()),
        log.snapshotIndex() == 0 ? null : convertSnapshot(snapshot, snapshot.getGroupMembersView()),
        log.snapshotIndex() + 1,
        entries,
        log.lastLogOrSnapshotIndex(),
        log.lastLogOrSnapshotTerm(),
        state.commitIndex(),
        convertMembers(state.effectiveGroupMembers()),
        digest);
  }
}
