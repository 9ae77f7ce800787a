package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.RaftSettings;

/** The state and the services that every role uses. */
record Replica(
    NodeContext context, HardStateTracker hardState, RaftLog log, Outbox outbox, Applier applier) {
  int getNodeId() {
    return context.nodeId();
  }

  RaftSettings getSettings() {
    return context.settings();
  }
}
