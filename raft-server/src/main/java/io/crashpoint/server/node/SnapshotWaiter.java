package io.crashpoint.server.node;

import io.crashpoint.raft.NodeStatus;
import io.crashpoint.raft.RaftNode;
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
   * Returns once a snapshot covers {@code index}, or the node has stopped. To the library, a long
   * wait is a stall of the state machine.
   */
  static void waitForSnapshot(RaftNode raftNode, long index) {
    while (true) {
      NodeStatus status = raftNode.getStatus().exceptionally(cause -> null).join();
      if (status == null || status.snapshotIndex() >= index) {
        return;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
