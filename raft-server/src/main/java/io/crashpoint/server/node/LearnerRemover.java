package io.crashpoint.server.node;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.NodeStatus;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.RaftSettings;
import java.util.concurrent.CompletableFuture;

/**
 * Rolls back a voter change whose leader stopped while the new voters were catching up. The service
 * has no other learners. The library rejects a removal while a change is in progress.
 */
public final class LearnerRemover {
  private final RaftNode raftNode;
  private NodeSet learners = NodeSet.EMPTY;
  private long deadlineMillis;

  public LearnerRemover(RaftNode raftNode) {
    this.raftNode = raftNode;
  }

  /** Removes {@code learners} one after another. */
  public static CompletableFuture<?> removeLearners(RaftNode raftNode, NodeSet learners) {
    CompletableFuture<?> removal = CompletableFuture.completedFuture(learners);
    for (int learnerId : learners.toArray()) {
      removal = removal.thenCompose(result -> raftNode.removeLearner(learnerId));
    }
    return removal;
  }

  /** Removes the learners that earlier calls have seen for the whole catch-up timeout. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next call repeats a failed removal.
  public void removeExpiredLearners(long timeMillis) {
    raftNode
        .getStatus()
        .thenCompose(status -> removeLearners(raftNode, findExpiredLearners(status, timeMillis)));
  }

  private synchronized NodeSet findExpiredLearners(NodeStatus status, long timeMillis) {
    if (!learners.equals(status.configuration().learners())) {
      learners = status.configuration().learners();
      deadlineMillis = timeMillis + RaftSettings.DEFAULTS.catchUpTimeoutMillis();
    }
    return timeMillis >= deadlineMillis ? learners : NodeSet.EMPTY;
  }
}
