package io.crashpoint.simulator.liveness;

import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.NodeSet;
import java.util.function.BooleanSupplier;

/**
 * Repeats a failed write of an exact size. A library may refuse that size always, or for a while.
 * But an idle leader is stalled if it keeps refusing a size that its successor accepts.
 */
final class LargeCommandCheck {
  private static final int REPLY_ELECTION_TIMEOUTS = 4;
  private static final int HANDOVER_ELECTION_TIMEOUTS = 20;

  private final RunContext context;
  private final Cluster cluster;
  private final Clients clients;
  private final LivenessCheck liveness;
  private long pollCount;
  private boolean pending;
  private boolean succeeded;

  LargeCommandCheck(RunContext context, Cluster cluster, Clients clients, LivenessCheck liveness) {
    this.context = context;
    this.cluster = cluster;
    this.clients = clients;
    this.liveness = liveness;
  }

  void checkAcceptance(long timeoutMicros) {
    ClusterNode leader = cluster.getLeader();
    if (leader == null || context.queue().isHalted()) {
      return;
    }
    int commandBytes =
        clients.pollFailedCommandBytes(leader.getRunningTarget().getSizeLimits().maxCommandBytes());
    if (commandBytes > 0
        && !canLimitsDiffer()
        && isAlwaysRefused(leader, commandBytes, timeoutMicros)
        && !leader.wasIoErrorInjected()
        && isAcceptedBySuccessor(leader, commandBytes)) {
      liveness.reportStall(
          leader,
          "an idle leader accepted no command of a size that its successor accepted",
          timeoutMicros);
    }
  }

  private boolean canLimitsDiffer() {
    return context.getSetting(Setting.UPGRADE_FROM) != 0
        || context.scenario().steps().stream().anyMatch(Step.Reconfigure.class::isInstance);
  }

  private boolean isAlwaysRefused(ClusterNode leader, int commandBytes, long timeoutMicros) {
    long term = leader.getLeaderTerm();
    long leaderSet = NodeSet.createSingleton(leader.getId());
    // A quota on the retained log is free again only after a snapshot.
    leader.submitCall(TargetNode::requestSnapshot);
    long lastIndex = liveness.bounds.getLastIndex(leaderSet);
    BooleanSupplier ended =
        () ->
            succeeded
                || cluster.getLeader() != leader
                || leader.getLeaderTerm() != term
                || liveness.bounds.getLastIndex(leaderSet) > lastIndex;
    if (!liveness.waitUntil(ended, () -> retryWrite(leader, commandBytes), timeoutMicros)) {
      return !pending;
    }
    liveness.waitUntil(
        () -> !pending, () -> {}, context.getElectionTimeouts(REPLY_ELECTION_TIMEOUTS));
    return false;
  }

  private boolean isAcceptedBySuccessor(ClusterNode leader, int commandBytes) {
    long term = leader.getLeaderTerm();
    long leaderSet = NodeSet.createSingleton(leader.getId());
    long timeoutMicros = context.getElectionTimeouts(HANDOVER_ELECTION_TIMEOUTS);
    if (cluster.areVotersSaved(leaderSet)) {
      // The successor of an only voter is its next incarnation.
      leader.getExits().killProcess();
    } else {
      cluster.getNetwork().isolateNodes(leaderSet);
      liveness.waitUntil(() -> cluster.getLeader() != leader, () -> {}, timeoutMicros);
      cluster.getNetwork().healNodes(leaderSet);
    }
    pollCount = 0;
    Runnable retry =
        () -> {
          ClusterNode successor = cluster.getLeader();
          if (successor != null && successor.getLeaderTerm() > term) {
            retryWrite(successor, commandBytes);
          }
        };
    return liveness.waitUntil(() -> succeeded, retry, timeoutMicros);
  }

  /** Retries with exponential backoff, since each attempt allocates {@code commandBytes}. */
  private void retryWrite(ClusterNode leader, int commandBytes) {
    if (!pending && Long.bitCount(++pollCount) == 1) {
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
