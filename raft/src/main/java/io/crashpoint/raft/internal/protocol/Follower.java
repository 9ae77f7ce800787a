package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.Message;
import java.util.List;

/** The receiving side of replication, for one leader in one term (3.5). */
final class Follower {
  private final HardStateTracker hardState;
  private final RaftLog log;
  private final Outbox outbox;
  private final Applier applier;
  private final long maxBacklogBytes;
  private final long term;
  private final int leaderId;

  /** The log is known to equal the leader's through this index. */
  private long matchIndex;

  private long acknowledgedIndex;
  private long readRound;

  Follower(Replica replica, int leaderId) {
    this.leaderId = leaderId;
    hardState = replica.hardState();
    log = replica.log();
    outbox = replica.outbox();
    applier = replica.applier();
    maxBacklogBytes = replica.getSettings().maxBacklogBytes();
    term = hardState.getTerm();
  }

  /** Returns whether the log lacks entries that this node acknowledged to this leader. */
  boolean isAcknowledgedEntryMissing(Message.AppendRequest request) {
    return request.matchIndex() > log.getLastIndex()
        || (request.previousIndex() <= request.matchIndex()
            && !log.containsEntry(request.previousIndex(), request.previousTerm()));
  }

  void handleAppendRequest(Message.AppendRequest request) {
    readRound = Math.max(readRound, request.readRound());
    long previousIndex = request.previousIndex();
    if (!log.containsEntry(previousIndex, request.previousTerm())) {
      outbox.sendMessage(
          leaderId,
          new Message.AppendRejected(previousIndex, findHintIndex(previousIndex), readRound));
      return;
    }
    if (log.getConfiguration().voters().isEmpty() && !request.initialVoters().isEmpty()) {
      hardState.saveInitialVoters(request.initialVoters());
      log.setInitialVoters(request.initialVoters());
    }
    appendEntries(request.entries());
    matchIndex = Math.max(matchIndex, previousIndex + request.entries().size());
    log.advanceCommitIndex(Math.min(request.commitIndex(), matchIndex));
    if (request.entries().isEmpty() || log.getDurableIndex() >= matchIndex) {
      sendAcknowledgement();
    }
  }

  /** Records that the history contains the leader's snapshot, which ends at {@code index}. */
  void acceptSnapshot(long index) {
    if (term == hardState.getTerm()) {
      matchIndex = Math.max(matchIndex, index);
      log.advanceCommitIndex(index);
      sendAcknowledgement();
    }
  }

  void requestChunk(long snapshotIndex, long nextOffset) {
    outbox.sendMessage(leaderId, new Message.ChunkRequest(snapshotIndex, nextOffset));
  }

  void handleLogDurable() {
    if (getDurableMatchIndex() > acknowledgedIndex) {
      sendAcknowledgement();
    }
  }

  /** Only a conflict truncates: entries that match may have been acknowledged. */
  private void appendEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      if (log.containsEntry(entry.index(), entry.term())) {
        continue;
      }
      if (entry.index() <= log.getLastIndex()) {
        log.truncateSuffix(entry.index() - 1);
      }
      log.appendEntry(entry);
    }
    log.flushEntries();
  }

  /** Skips the whole conflicting term, so that the leader needs one round trip for each term. */
  private long findHintIndex(long previousIndex) {
    if (previousIndex > log.getLastIndex()) {
      return log.getLastIndex();
    }
    long conflictingTerm = log.getTerm(previousIndex);
    long index = previousIndex;
    while (index > log.getCommitIndex() && log.getTerm(index) == conflictingTerm) {
      index--;
    }
    return index;
  }

  private long getDurableMatchIndex() {
    return Math.min(matchIndex, log.getDurableIndex());
  }

  /** While the state machine lags, no progress is reported, which closes the leader's window. */
  private void sendAcknowledgement() {
    if (applier.getQueuedBytes() <= maxBacklogBytes) {
      acknowledgedIndex = getDurableMatchIndex();
    }
    outbox.sendMessage(leaderId, new Message.AppendAccepted(acknowledgedIndex, readRound));
  }
}
