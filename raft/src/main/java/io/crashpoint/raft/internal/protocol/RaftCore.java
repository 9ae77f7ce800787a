package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.Message;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.NodeStatus;
import io.crashpoint.raft.RaftException;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.RecoveredState;
import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.raft.StartMode;
import io.crashpoint.raft.StateMachine;
import io.crashpoint.raft.StorageStamp;
import io.crashpoint.raft.internal.storage.HardState;
import io.crashpoint.raft.internal.storage.SnapshotReader;
import io.crashpoint.raft.internal.storage.StoredHistory;
import java.util.concurrent.CompletableFuture;

/** Connects the protocol's components, finishes recovery, and routes messages to them. */
final class RaftCore {
  private final NodeContext context;
  private final RaftLog log;
  private final HardStateTracker hardState;
  private final Outbox outbox;
  private final Applier applier;
  private final SnapshotInstaller installer;
  private final Snapshotter snapshotter;
  private final RoleManager roles;
  private final HardState recoveredHardState;
  private boolean serving;

  RaftCore(NodeContext context, StateMachine stateMachine, HardState recoveredHardState) {
    this.context = context;
    this.recoveredHardState = recoveredHardState;
    log = new RaftLog(context, this::handleLogDurable, this::handleCommit);
    hardState =
        new HardStateTracker(context, recoveredHardState, log, this::handleHardStateDurable);
    outbox = new Outbox(context, hardState);
    applier = new Applier(context, log, stateMachine);
    Replica replica = new Replica(context, hardState, log, outbox, applier);
    installer = new SnapshotInstaller(replica, this::handleCommit);
    snapshotter = new Snapshotter(replica, installer::isInstalling, this::getCompactionLimit);
    roles = new RoleManager(replica, installer);
  }

  /** Draws a storage id, reads the history, restores the state machine, and then serves. */
  void continueRecovery() {
    hardState.startIncarnation();
    context
        .storage()
        .recoverHistory(recoveredHardState, context.wrapConsumerForProtocol(this::loadHistory));
  }

  private void loadHistory(StoredHistory history) {
    log.loadHistory(history, hardState.getInitialVoters());
    SnapshotReader snapshot = history.snapshot();
    if (snapshot == null) {
      finishRecovery();
    } else {
      applier.restoreSnapshot(snapshot, this::finishRecovery);
    }
  }

  private void finishRecovery() {
    long baseIndex = log.getBaseIndex();
    RecoveredState state =
        new RecoveredState(
            hardState.getTerm(),
            hardState.getVotedFor(),
            log.getSnapshot(),
            baseIndex,
            log.getTerm(baseIndex),
            log.copyEntries(baseIndex + 1, log.getLastIndex()),
            log.getConfiguration(),
            hardState.isCatchingUp());
    context.listener().onRecoveryFinished(state);
    applyStartMode();
    serving = true;
    roles.startTimer();
    announceStamp();
    log.advanceCommitIndex(recoveredHardState.commitIndex());
  }

  private void applyStartMode() {
    Configuration configuration = log.getConfiguration();
    boolean onlyVoter =
        configuration.voters().equals(NodeSet.of(context.nodeId())) && !configuration.isJoint();
    if (context.startMode() == StartMode.RESTORED && !onlyVoter) {
      hardState.startCatchUp(StorageStamp.UNKNOWN);
    } else if (context.startMode() == StartMode.TRUSTED
        && (!hardState.isCatchingUp() || log.getLastIndex() > 0)) {
      hardState.confirmStorage(RaftNode.NO_NODE);
    }
  }

  boolean isServing() {
    return serving;
  }

  RoleManager getRoles() {
    return roles;
  }

  NodeStatus getStatus() {
    return new NodeStatus(
        context.nodeId(),
        roles.getRole(),
        hardState.getTerm(),
        roles.getLeaderId(),
        log.getLastIndex(),
        log.getDurableIndex(),
        log.getCommitIndex(),
        applier.getAppliedIndex(),
        log.getSnapshotIndex(),
        log.getConfiguration(),
        hardState.getStorageStatus());
  }

  void takeSnapshot(CompletableFuture<SnapshotMetadata> future) {
    if (log.getCommitIndex() == 0) {
      future.completeExceptionally(
          new RaftException(
              RaftException.Reason.REJECTED, roles.getLeaderId(), "no entry is committed"));
    } else {
      snapshotter.requestSnapshot(future);
    }
  }

  /** Fails every request in progress, after the node has stopped. */
  void failRequests(RaftException failure) {
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.failRequests(0);
    }
    applier.failProposalsAfter(
        0,
        new RaftException(
            RaftException.Reason.OUTCOME_UNKNOWN,
            RaftNode.NO_NODE,
            "the node stopped before it applied the command"));
    applier.failQueries(failure);
    snapshotter.failRequests(failure);
  }

  void handleMessage(Message message) {
    int senderId = message.senderId();
    Message.Body body = message.body();
    if (message.receiverId() != context.nodeId()
        || senderId == context.nodeId()
        || !checkStamps(message)) {
      return;
    }
    if (body instanceof Message.VoteRequest request
        && !request.leadershipTransfer()
        && roles.isLeaderAlive()) {
      return;
    }
    if (message.term() < hardState.getTerm()) {
      rejectStaleRequest(senderId, body);
      return;
    }
    if (message.term() > hardState.getTerm()) {
      roles.adoptTerm(message.term());
    }
    if (body instanceof Message.AppendRequest request) {
      handleAppendRequest(message, request);
    } else if (body instanceof Message.SnapshotChunk chunk) {
      Follower follower = roles.followLeader(senderId);
      if (!installer.isInstalling()) {
        installer.handleChunk(follower, chunk);
      }
    } else if (body instanceof Message.VoteRequest request) {
      roles.handleVoteRequest(senderId, request);
    } else if (body instanceof Message.VoteResponse response) {
      roles.handleVoteResponse(message, response);
    } else if (body instanceof Message.TimeoutNow) {
      roles.startElection(true);
    } else {
      Leader leader = roles.getLeader();
      if (leader != null) {
        leader.handleResponse(senderId, message.senderStatus(), body);
      }
    }
  }

  /** Looks for a lost disk on either side; returns whether the message's body may be handled. */
  private boolean checkStamps(Message message) {
    if (hardState.isRollbackProven(message.receiverStamp())) {
      startCatchUp(message);
    }
    hardState.saveIncarnationIfNeeded();
    boolean accepted = hardState.acceptPeerStamp(message.senderId(), message.senderStamp());

    if (!accepted) {
      outbox.sendMessage(message.senderId(), new Message.StampNotice());
    }
    return accepted && !(message.body() instanceof Message.StampNotice);
  }

  /** Followers exchange no other messages, yet each must be able to expose another's rollback. */
  private void announceStamp() {
    for (int memberId : log.getConfiguration().getMembers().toArray()) {
      if (memberId != context.nodeId()) {
        outbox.sendMessage(memberId, new Message.StampNotice());
      }
    }
  }

  private void startCatchUp(Message evidence) {
    outbox.discardMessages();
    hardState.startCatchUp(evidence.receiverStamp());
    roles.stepDown();
  }

  /** The response carries the current term, which is all that the sender needs. */
  private void rejectStaleRequest(int senderId, Message.Body body) {
    if (body instanceof Message.AppendRequest) {
      outbox.sendMessage(senderId, new Message.AppendRejected(0, 0, 0));
    } else if (body instanceof Message.VoteRequest request) {
      outbox.sendMessage(senderId, new Message.VoteResponse(request.preVote(), false));
    }
  }

  private void handleAppendRequest(Message message, Message.AppendRequest request) {
    Follower follower = roles.followLeader(message.senderId());
    if (installer.isInstalling()) {
      return;
    }
    if (!hardState.isCatchingUp() && follower.isAcknowledgedEntryMissing(request)) {
      startCatchUp(message);
    } else if (isConfirmation(message, request)) {
      hardState.confirmStorage(message.senderId());
    }
    follower.handleAppendRequest(request);
  }

  /**
   * A leader of minor version 0 confirms only lost nodes. Its other followers must not stay
   * unconfirmed, or a rolling upgrade could not replace that leader while it is down.
   */
  private boolean isConfirmation(Message message, Message.AppendRequest request) {
    return hardState.isCurrentStamp(message.receiverStamp())
        && (request.caughtUp() || (message.minorVersion() == 0 && !hardState.isCatchingUp()));
  }

  private void handleLogDurable() {
    roles.handleLogDurable();
  }

  private void handleHardStateDurable() {
    outbox.releaseMessages();
    if (serving) {
      announceStamp();
    }
    roles.handleHardStateDurable();
  }

  private void handleCommit() {
    applier.applyCommittedEntries();
    snapshotter.startSnapshotIfDue();
  }

  private long getCompactionLimit() {
    Leader leader = roles.getLeader();
    return leader == null ? Long.MAX_VALUE : leader.getCompactionLimit();
  }
}
