package io.crashpoint.simulator.liveness;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.WorkloadDriver;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Command;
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
  private static final int SMALL_COMMAND_BYTES =
      Command.getHeaderBytes(WorkloadDriver.KEY) + Long.BYTES;
  private static final int MAX_SMALL_ENTRY_BYTES = 128;
  private static final int COMPACTION_BATCH_COUNT = 1000;
  private static final int MAX_BATCH_WRITE_COUNT = 16;
  private static final String PROBLEM =
      "an idle leader accepted no command of a size that its successor accepted";

  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private final Recorder recorder;
  private final LivenessCheck liveness;
  private long pollCount;
  private boolean pending;
  private boolean succeeded;

  LargeCommandCheck(
      RunContext context,
      ConsensusGroup group,
      Clients clients,
      Recorder recorder,
      LivenessCheck liveness) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    this.recorder = recorder;
    this.liveness = liveness;
  }

  void checkAcceptance(long timeoutMicros) {
    ClusterNode leader = group.getLeader();
    if (leader == null || context.queue().isHalted()) {
      return;
    }
    int maxCommandBytes = leader.getRunningTarget().getSizeLimits().maxCommandBytes();
    int commandBytes = clients.pollFailedCommandBytes(maxCommandBytes);
    if (commandBytes == 0
        || canLimitsDiffer()
        || !isAlwaysRefused(leader, commandBytes, timeoutMicros)) {
      return;
    }
    long retainedCount = getRetainedCount(leader);
    boolean compacted = compactLog(leader, retainedCount, timeoutMicros);
    // A quota counts the small entries that the leader now retains, which its successor may lack.
    long retainedBytes = Math.min(retainedCount, maxCommandBytes) * MAX_SMALL_ENTRY_BYTES;
    int successorBytes = (int) Math.min(commandBytes + retainedBytes, maxCommandBytes);
    if (!isAlwaysRefused(leader, commandBytes, timeoutMicros)
        || leader.wasIoErrorInjected()
        || !isAcceptedBySuccessor(leader, successorBytes)) {
      return;
    }
    if (compacted) {
      liveness.reportStall(leader, PROBLEM, timeoutMicros);
    } else {
      recorder
          .getStatistics()
          .setUndecidedStall(
              PROBLEM
                  + ", but it saved no snapshot that frees its earlier entries, which a quota may count; lower the library's log retention");
    }
  }

  private static long getRetainedCount(ClusterNode leader) {
    Incarnation incarnation = leader.findIncarnation();
    LogRetention retention =
        incarnation == null
            ? null
            : leader.getRunningTarget().getLogRetention(incarnation.getSettings());
    return retention == null ? 0 : retention.entryCount();
  }

  private boolean canLimitsDiffer() {
    return context.getSetting(ClusterSettings.UPGRADE_FROM) != 0
        || context.startedSteps().getSteps().stream().anyMatch(Step.Reconfigure.class::isInstance);
  }

  private boolean isAlwaysRefused(ClusterNode leader, int commandBytes, long timeoutMicros) {
    long term = group.getLeaderTerm(leader);
    long leaderSet = NodeSet.createSingleton(leader.getId());
    // A quota on the retained log is free again only after a snapshot.
    group.submitCall(leader, TargetNode::requestSnapshot);
    pollCount = 0;
    long lastIndex = liveness.bounds.getLastIndex(leaderSet);
    BooleanSupplier ended =
        () ->
            succeeded
                || group.getLeader() != leader
                || group.getLeaderTerm(leader) != term
                || liveness.bounds.getLastIndex(leaderSet) > lastIndex;
    if (!liveness.waitUntil(ended, () -> retryWrite(leader, commandBytes), timeoutMicros)) {
      return !pending;
    }
    liveness.waitUntil(
        () -> !pending, () -> {}, context.getElectionTimeouts(REPLY_ELECTION_TIMEOUTS));
    return false;
  }

  /**
   * Writes small commands and requests snapshots until {@code leader} need retain none of its
   * present entries, which a quota may count and a successor may lack. Returns false after {@code
   * timeoutMicros}.
   */
  private boolean compactLog(ClusterNode leader, long retainedCount, long timeoutMicros) {
    long requiredIndex = group.getAppliedCommandIndex(leader) + retainedCount;
    long batchWriteCount =
        Math.min(1 + retainedCount / COMPACTION_BATCH_COUNT, MAX_BATCH_WRITE_COUNT);
    Runnable request =
        () -> {
          if (group.getAppliedCommandIndex(leader) <= requiredIndex) {
            for (int index = 0; index < batchWriteCount; index++) {
              clients.writeOnce(leader, SMALL_COMMAND_BYTES, success -> {});
            }
          } else {
            group.submitCall(leader, TargetNode::requestSnapshot);
          }
        };
    boolean compacted =
        liveness.waitUntil(
            () -> group.getValidator().getNodeView(leader.getId()).snapshotIndex() > requiredIndex,
            request,
            timeoutMicros);
    // The leader is idle again only after the replies to these writes.
    liveness.waitUntil(() -> false, () -> {}, context.getElectionTimeouts(REPLY_ELECTION_TIMEOUTS));
    return compacted;
  }

  private boolean isAcceptedBySuccessor(ClusterNode leader, int commandBytes) {
    long term = group.getLeaderTerm(leader);
    long leaderSet = NodeSet.createSingleton(leader.getId());
    long timeoutMicros = context.getElectionTimeouts(HANDOVER_ELECTION_TIMEOUTS);
    if (group.areVotersSaved(leaderSet)) {
      // The successor of an only voter is its next incarnation.
      leader.getExits().killProcess();
    } else {
      cluster.getNetwork().isolateNodes(leaderSet);
      liveness.waitUntil(() -> group.getLeader() != leader, () -> {}, timeoutMicros);
      cluster.getNetwork().healNodes(leaderSet);
    }
    pollCount = 0;
    Runnable retry =
        () -> {
          ClusterNode successor = group.getLeader();
          if (successor != null && group.getLeaderTerm(successor) > term) {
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
