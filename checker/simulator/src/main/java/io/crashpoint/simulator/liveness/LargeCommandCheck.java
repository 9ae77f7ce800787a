package io.crashpoint.simulator.liveness;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.trace.NodeSet;

/**
 * Repeats a failed write of an exact size, if the target declares that an idle leader always
 * accepts that size.
 */
final class LargeCommandCheck {
  /** Each attempt allocates the command, but a library may refuse any request by chance. */
  private static final int MAX_RETRY_INTERVAL_HEARTBEATS = 32;

  private final ConsensusGroup group;
  private final Clients clients;
  private final LivenessCheck liveness;
  private long pollCount;
  private boolean pending;
  private boolean succeeded;

  LargeCommandCheck(ConsensusGroup group, Clients clients, LivenessCheck liveness) {
    this.group = group;
    this.clients = clients;
    this.liveness = liveness;
  }

  void checkAcceptance() {
    ClusterNode leader = group.getLeader();
    Incarnation incarnation = leader == null ? null : leader.findIncarnation();
    if (leader == null || incarnation == null || leader.wasIoErrorInjected()) {
      return;
    }
    int acceptedBytes =
        leader.getRunningTarget().getAcceptedCommandBytes(incarnation.getSettings());
    if (acceptedBytes == 0) {
      return;
    }
    group
        .getValidator()
        .recordPrecondition(Precondition.ACCEPTED_SIZE, clients.getMaxCustomCommandBytes() > 0);
    int commandBytes = clients.pollFailedCommandBytes(acceptedBytes);
    if (commandBytes == 0) {
      return;
    }
    long term = group.getLeaderTerm(leader);
    long leaderSet = NodeSet.createSingleton(leader.getId());
    LivenessBounds bounds = liveness.progress.getBounds();
    long lastIndex = bounds.getLastIndex(leaderSet);
    // The replication of such a command may take long, so its append suffices.
    WaitResult result =
        liveness.progress.waitUntil(
            () ->
                succeeded
                    || group.getLeader() != leader
                    || group.getLeaderTerm(leader) != term
                    || bounds.getLastIndex(leaderSet) > lastIndex,
            () -> retryWrite(leader, commandBytes));
    liveness.reportStall(
        result, leader, "an idle leader accepted no command of a size that the target declares");
  }

  private void retryWrite(ClusterNode leader, int commandBytes) {
    if (!pending
        && (Long.bitCount(++pollCount) == 1 || pollCount % MAX_RETRY_INTERVAL_HEARTBEATS == 0)) {
      pending = true;
      clients.writeOnce(
          leader,
          commandBytes,
          success -> {
            pending = false;
            succeeded |= success;
          });
    }
  }
}
