package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.RaftSettings;
import io.crashpoint.raft.internal.StallDetector;

/** The state and the services that every role uses. */
record Replica(
    NodeContext context,
    HardStateTracker hardState,
    RaftLog log,
    Outbox outbox,
    Applier applier,
    StallDetector stalls) {
  int getNodeId() {
    return context.nodeId();
  }

  RaftSettings getSettings() {
    return context.settings();
  }
}
