package io.crashpoint.targets.microraft;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.SnapshotMetadata;
import io.microraft.RaftRole;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.report.RaftGroupMembers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives claims from the library's state. MicroRaft has no listener for commits, so role,
 * membership and commit index are compared before each send, store call and apply, and after each
 * task.
 */
final class ClaimReporter {
  private final NodeEnvironment environment;
  private final NodeObserver observer;
  private RaftState state;
  private boolean recovered;
  private long leaderTerm;
  private long commitIndex;
  private @Nullable RaftGroupMembers members;

  /** The snapshot whose chunks the next flush completes. */
  private @Nullable SnapshotMetadata unflushedSnapshot;

  @SuppressWarnings("NullAway.Init") // observeState runs before the node starts.
  ClaimReporter(NodeEnvironment environment) {
    this.environment = environment;
    observer = environment.getObserver();
  }

  void observeState(RaftState state) {
    this.state = state;
  }

  void reportRecovered() {
    recovered = true;
    commitIndex = state.commitIndex();
    members = state.effectiveGroupMembers();
    observer.reportRecovered(
        TraceConversions.convertState(state, environment.getStateMachine().getDigest()));
  }

  @SuppressWarnings("ReferenceEquality") // Each membership change creates a new object.
  void reportChanges() {
    if (!recovered) {
      return;
    }
    if (state.effectiveGroupMembers() != members) {
      members = state.effectiveGroupMembers();
      observer.reportClaim(
          new Event.ConfigurationChanged(TraceConversions.convertMembers(members)));
    }
    if (state.commitIndex() > commitIndex) {
      commitIndex = state.commitIndex();
      observer.reportClaim(new Event.Committed(commitIndex));
    }
    long term = state.role() == RaftRole.LEADER ? state.term() : 0;
    if (term != leaderTerm) {
      leaderTerm = term;
      observer.reportClaim(term == 0 ? new Event.SteppedDown() : new Event.BecameLeader(term));
    }
  }

  void reportClaim(Event.Claim claim) {
    reportChanges();
    observer.reportClaim(claim);
  }

  /** The library stores {@code entries} before it adds them to its log in memory. */
  void reportAppend(List<LogEntry> entries) {
    long previousTerm = state.log().lastLogOrSnapshotTerm();
    for (LogEntry entry : entries) {
      reportClaim(new Event.EntryAppended(TraceConversions.convertEntry(entry), previousTerm));
      previousTerm = entry.getTerm();
    }
  }

  /** A recovery may return a peer's snapshot as soon as its last missing chunk is stored. */
  void reportChunk(SnapshotChunk chunk) {
    SnapshotMetadata snapshot =
        TraceConversions.convertSnapshot(chunk, chunk.getGroupMembersView());
    if (chunk.getIndex() <= state.lastApplied()) {
      unflushedSnapshot = snapshot;
    } else if (state.snapshotChunkCollector().getChunks().size() + 1
        == chunk.getSnapshotChunkCount()) {
      unflushedSnapshot = snapshot;
      reportClaim(new Event.InstallStarted(snapshot));
    }
  }

  /** The flush of a peer's snapshot says nothing about the log, which that snapshot replaces. */
  void reportFlush() {
    SnapshotMetadata snapshot = unflushedSnapshot;
    unflushedSnapshot = null;
    if (snapshot == null || snapshot.index() <= state.lastApplied()) {
      BaseLogEntry last = state.log().lastLogOrSnapshotEntry();
      reportClaim(new Event.LogDurable(last.getIndex(), last.getTerm()));
      if (snapshot != null) {
        reportClaim(new Event.SnapshotSaved(snapshot));
      }
    }
  }

  void reportInstallFinished() {
    if (recovered) {
      SnapshotEntry snapshot = state.log().snapshotEntry();
      observer.reportClaim(
          new Event.InstallFinished(
              TraceConversions.convertSnapshot(snapshot, snapshot.getGroupMembersView()),
              state.log().lastLogOrSnapshotIndex()));
    }
  }
}
