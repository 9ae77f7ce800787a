package io.crashpoint.server.node;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.NodeStatus;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.Role;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Blocks the apply executor behind a slow snapshot. The library then limits its backlog, and the
 * log stops growing. It polls the status, which fails once the node stops, because the failure
 * callback waits for that executor.
 */
final class SnapshotWaiter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private SnapshotWaiter() {}

  /**
   * Returns once a snapshot covers {@code index}, or the node has stopped. A waiting leader answers
   * nothing, so it offers the leadership to the next voter after each {@code transferInterval}.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed transfer is repeated.
  static void waitForSnapshot(RaftNode raftNode, long index, Duration transferInterval) {
    long intervalStartNanos = System.nanoTime();
    int transferCount = 0;
    while (true) {
      NodeStatus status = raftNode.getStatus().exceptionally(cause -> null).join();
      if (status == null || status.snapshotIndex() >= index) {
        return;
      }
      NodeSet successors = status.configuration().voters().withoutAll(NodeSet.of(status.nodeId()));
      if (status.role() == Role.LEADER
          && !successors.isEmpty()
          && System.nanoTime() - intervalStartNanos >= transferInterval.toNanos()) {
        raftNode.transferLeadership(successors.getNodeId(transferCount++ % successors.getSize()));
        intervalStartNanos = System.nanoTime();
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
