package io.crashpoint.simulator.liveness;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.LogRetention;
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
  private final TraceValidator validator;
  private final LivenessCheck liveness;
  private long pollCount;
  private boolean pending;
  private boolean succeeded;

  LargeCommandCheck(
      RunContext context,
      Cluster cluster,
      Clients clients,
      TraceValidator validator,
      LivenessCheck liveness) {
    this.context = context;
    this.cluster = cluster;
    this.clients = clients;
    this.validator = validator;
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
        && compactLog(leader, timeoutMicros)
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
    pollCount = 0;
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

  /**
   * Writes and requests snapshots until {@code leader} need retain none of its present entries,
   * which a quota may count and a successor may lack. Returns false after {@code timeoutMicros}.
   */
  private boolean compactLog(ClusterNode leader, long timeoutMicros) {
    Incarnation incarnation = leader.findIncarnation();
    LogRetention retention =
        incarnation == null
            ? null
            : leader.getRunningTarget().getLogRetention(incarnation.getSettings());
    long requiredIndex =
        leader.getAppliedCommandIndex() + (retention == null ? 0 : retention.entryCount());
    Runnable request =
        () -> {
          if (leader.getAppliedCommandIndex() <= requiredIndex) {
            clients.callLeader(false);
          } else {
            leader.submitCall(TargetNode::requestSnapshot);
          }
        };
    boolean compacted =
        liveness.waitUntil(
            () -> validator.getNodeView(leader.getId()).snapshotIndex() > requiredIndex,
            request,
            timeoutMicros);
    // The leader is idle again only after the replies to these writes.
    liveness.waitUntil(() -> false, () -> {}, context.getElectionTimeouts(REPLY_ELECTION_TIMEOUTS));
    return compacted;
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
