package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.Message;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftException;
import io.crashpoint.raft.RaftNode;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Starts each voter change on the node that must lead it. A change to a single voter is led by that
 * voter, so that it stores those entries before any peer and never needs another leader. Any other
 * leader makes it a voter, transfers the leadership to it, and forwards the request.
 */
final class VoterChangeRouter {
  /** Covers the transfer, the successor's election and its three commits. */
  private static final int FORWARDING_ELECTION_TIMEOUTS = 5;

  private record ForwardedChange(int successorId, CompletableFuture<Configuration> future) {}

  private final Replica replica;
  private final NodeContext context;
  private final RoleManager roles;
  private @Nullable ForwardedChange forwardedChange;

  /** The last term in which this node got a voter change, which a delayed request must not undo. */
  private long lastRequestTerm;

  VoterChangeRouter(Replica replica, RoleManager roles) {
    this.replica = replica;
    this.roles = roles;
    context = replica.context();
  }

  void changeVoters(Leader leader, NodeSet voters, CompletableFuture<Configuration> future) {
    lastRequestTerm = replica.hardState().getTerm();
    if (forwardedChange != null) {
      future.completeExceptionally(
          new RaftException(
              RaftException.Reason.REJECTED,
              context.nodeId(),
              "another membership change is in progress"));
    } else if (Quorum.canLead(voters, context.nodeId())) {
      leader.changeMembership(current -> replaceVoters(current, voters), future);
    } else {
      forwardedChange = new ForwardedChange(voters.getNodeId(0), future);
      promoteSuccessor(leader, forwardedChange);
    }
  }

  void handleOnlyVoterRequest(Leader leader) {
    leader.retainFormerMembers();
    if (lastRequestTerm < replica.hardState().getTerm()) {
      changeVoters(leader, NodeSet.of(context.nodeId()), new CompletableFuture<>());
    }
  }

  void failForwardedChange() {
    if (forwardedChange != null) {
      ForwardedChange change = forwardedChange;
      failChange(
          change,
          new RaftException(
              RaftException.Reason.OUTCOME_UNKNOWN,
              RaftNode.NO_NODE,
              "node " + change.successorId() + " has not reported that it is the only voter"));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes on the failure.
  private void promoteSuccessor(Leader leader, ForwardedChange change) {
    NodeSet successor = NodeSet.of(change.successorId());
    CompletableFuture<Configuration> promotion = new CompletableFuture<>();
    promotion.whenComplete(
        (configuration, failure) -> {
          if (failure == null) {
            context.executors().runOnProtocol(() -> transferLeadership(change));
          } else {
            failChange(change, failure);
          }
        });
    leader.changeMembership(
        current -> replaceVoters(current, current.voters().withAll(successor)), promotion);
  }

  private void transferLeadership(ForwardedChange change) {
    Leader leader = roles.getLeader();
    CompletableFuture<Void> transfer = new CompletableFuture<>();
    if (leader != null) {
      leader.transferLeadership(change.successorId(), transfer);
    }
    long timeoutMillis =
        (long) FORWARDING_ELECTION_TIMEOUTS * context.settings().electionTimeoutMillis();
    forwardRequest(change, transfer, context.getTimeMillis() + timeoutMillis);
  }

  /** Repeats the request each heartbeat interval, until this node's log shows the commit. */
  private void forwardRequest(
      ForwardedChange change, CompletableFuture<Void> transfer, long deadlineMillis) {
    Configuration committed = replica.log().getConfigurationAt(replica.log().getCommitIndex());
    if (!committed.isJoint() && Quorum.isOnlyVoter(committed.voters(), change.successorId())) {
      forwardedChange = null;
      change.future().complete(committed);
    } else if (transfer.isCompletedExceptionally() || context.getTimeMillis() >= deadlineMillis) {
      failForwardedChange();
    } else {
      if (roles.getLeaderId() == change.successorId()) {
        replica.outbox().sendMessage(change.successorId(), new Message.OnlyVoterRequest());
      }
      context
          .executors()
          .scheduleOnProtocol(
              context.settings().heartbeatIntervalMillis(),
              () -> forwardRequest(change, transfer, deadlineMillis));
    }
  }

  private void failChange(ForwardedChange change, Throwable failure) {
    forwardedChange = null;
    change.future().completeExceptionally(failure);
  }

  private static Configuration replaceVoters(Configuration current, NodeSet voters) {
    return new Configuration(voters, NodeSet.EMPTY, current.learners().withoutAll(voters));
  }
}
