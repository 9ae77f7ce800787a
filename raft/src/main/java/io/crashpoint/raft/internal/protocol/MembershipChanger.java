package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides the leader's next configuration entry (4.2.1, 4.3). A voter change appends: the new
 * voters as learners, the joint configuration once they have caught up, and the final one. Each
 * entry is committed before the next, and a leader completes a joint configuration that it
 * inherits.
 */
final class MembershipChanger {
  /** The highest values that a new voter has reached during a change. */
  private record Progress(long matchIndex, long snapshotOffset) {}

  private static final class Change {
    final CompletableFuture<Configuration> future;

    /** Maps the configuration at which the change starts to the one at which it is complete. */
    final UnaryOperator<Configuration> targetFunction;

    final Map<Integer, Progress> progressOfNode = new TreeMap<>();
    long deadlineMillis;
    @Nullable Configuration original;
    long catchUpIndex;
    boolean abandoned;

    Change(
        CompletableFuture<Configuration> future,
        UnaryOperator<Configuration> targetFunction,
        long deadlineMillis) {
      this.future = future;
      this.targetFunction = targetFunction;
      this.deadlineMillis = deadlineMillis;
    }
  }

  private final Replica replica;
  private final IntToLongFunction matchIndexOfNode;
  private final IntFunction<PeerReplicator> peerOfNode;
  private @Nullable Change change;

  MembershipChanger(
      Replica replica, IntToLongFunction matchIndexOfNode, IntFunction<PeerReplicator> peerOfNode) {
    this.peerOfNode = peerOfNode;
    this.replica = replica;
    this.matchIndexOfNode = matchIndexOfNode;
  }

  /** {@code targetFunction} refuses the change by throwing {@link IllegalArgumentException}. */
  void startChange(
      UnaryOperator<Configuration> targetFunction, CompletableFuture<Configuration> future) {
    if (change != null) {
      future.completeExceptionally(
          createFailure(RaftException.Reason.REJECTED, "another membership change is in progress"));
      return;
    }
    long deadlineMillis =
        replica.context().getTimeMillis() + replica.getSettings().catchUpTimeoutMillis();
    change = new Change(future, targetFunction, deadlineMillis);
  }

  void failChange(RaftException failure) {
    if (change != null) {
      change.future.completeExceptionally(failure);
      change = null;
    }
  }

  /**
   * Returns the configuration to append now, if any. The current one must be committed, and so must
   * an entry of the leader's term.
   */
  @Nullable Configuration chooseNextConfiguration() {
    Configuration current = replica.log().getConfiguration();
    if (current.isJoint()) {
      return new Configuration(current.voters(), NodeSet.EMPTY, current.learners());
    }
    if (change == null) {
      return null;
    }
    try {
      return advanceChange(change, current);
    } catch (IllegalArgumentException e) {
      failChange(createFailure(RaftException.Reason.REJECTED, String.valueOf(e.getMessage())));
      return null;
    }
  }

  private @Nullable Configuration advanceChange(Change pending, Configuration current) {
    if (pending.original == null) {
      pending.original = current;
      pending.catchUpIndex = replica.log().getLastIndex();
    }
    Configuration target = pending.targetFunction.apply(pending.original);
    if (pending.abandoned) {
      if (!current.equals(pending.original)) {
        return pending.original;
      }
      failChange(
          createFailure(
              RaftException.Reason.ABANDONED,
              "voters " + target.voters() + " did not catch up within catchUpTimeoutMillis"));
      return null;
    }
    // A deposed leader's configuration may be outdated, so even a change of nothing needs a commit.
    if (current.equals(target) && replica.log().getCommitIndex() > pending.catchUpIndex) {
      change = null;
      pending.future.complete(current);
      return null;
    }
    if (current.voters().equals(target.voters())) {
      return target;
    }
    NodeSet newVoters = target.voters().withoutAll(current.voters());
    if (!newVoters.withoutAll(current.learners()).isEmpty()) {
      return current.withLearners(current.learners().withAll(newVoters));
    }
    if (haveCaughtUp(newVoters, pending.catchUpIndex) && hasServingMajority(target.voters())) {
      return new Configuration(target.voters(), current.voters(), target.learners());
    }
    pending.abandoned = isStalled(pending, newVoters);
    return null;
  }

  /**
   * Returns whether none of {@code newVoters} has advanced for {@code catchUpTimeoutMillis}. What a
   * node receives again, or beyond the catch-up index, is no progress, so every change ends.
   */
  private boolean isStalled(Change pending, NodeSet newVoters) {
    long timeMillis = replica.context().getTimeMillis();
    // A leader that inherited its own removal can be a new voter, and has no replicator.
    for (int nodeId : newVoters.withoutAll(NodeSet.of(replica.getNodeId())).toArray()) {
      PeerReplicator peer = peerOfNode.apply(nodeId);
      Progress previous = pending.progressOfNode.getOrDefault(nodeId, new Progress(0, 0));
      Progress progress =
          new Progress(
              Math.max(previous.matchIndex(), Math.min(peer.getMatchIndex(), pending.catchUpIndex)),
              Math.max(previous.snapshotOffset(), peer.getSnapshotOffset()));
      if (progress.matchIndex() > previous.matchIndex()
          || progress.snapshotOffset() > previous.snapshotOffset()) {
        pending.progressOfNode.put(nodeId, progress);
        pending.deadlineMillis = timeMillis + replica.getSettings().catchUpTimeoutMillis();
      }
    }
    return timeMillis >= pending.deadlineMillis;
  }

  private boolean haveCaughtUp(NodeSet nodes, long index) {
    for (int position = 0; position < nodes.getSize(); position++) {
      if (matchIndexOfNode.applyAsLong(nodes.getNodeId(position)) < index) {
        return false;
      }
    }
    return true;
  }

  /** A joint configuration cannot be rolled back, and commits nothing without such a majority. */
  private boolean hasServingMajority(NodeSet voters) {
    long servingCount =
        Arrays.stream(voters.toArray())
            .filter(nodeId -> matchIndexOfNode.applyAsLong(nodeId) > 0)
            .count();
    return servingCount > voters.getSize() / 2;
  }

  private RaftException createFailure(RaftException.Reason reason, String message) {
    return new RaftException(reason, replica.getNodeId(), message);
  }
}
