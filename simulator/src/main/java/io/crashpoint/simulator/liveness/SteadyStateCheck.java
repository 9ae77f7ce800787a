package io.crashpoint.simulator.liveness;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Capability;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.NodeSet;
import java.util.function.BooleanSupplier;

/**
 * What a cluster owes once it has recovered from all faults: elections and installs end, and the
 * operator's requests for snapshots and for a leadership transfer are carried out.
 */
public final class SteadyStateCheck {
  private static final int QUIET_ELECTION_TIMEOUTS = 12;

  private final RunContext context;
  private final Cluster cluster;
  private final Recorder recorder;
  private final TraceValidator validator;
  private final LivenessCheck liveness;
  private long activityCount = -1;
  private long quietEndMicros = Long.MAX_VALUE;
  private long nextRequestMicros;
  private boolean faultFree = true;

  public SteadyStateCheck(RunContext context, Cluster cluster, Clients clients, Recorder recorder) {
    this.context = context;
    this.cluster = cluster;
    this.recorder = recorder;
    validator = recorder.getValidator();
    liveness = new LivenessCheck(context, cluster, clients, recorder);
  }

  public void checkSteadyState() {
    liveness.checkLiveness();
    if (!context.getClaimLevel().includes(ClaimLevel.LEADERS)) {
      return;
    }
    cluster.setSettling(true);
    if (areHeartbeatsTimely()) {
      requireCondition(
          cluster.getNode(Long.numberOfTrailingZeros(cluster.getSavedVoters())),
          () -> context.queue().getNowMicros() >= quietEndMicros,
          this::restartQuietPeriodIfActive,
          "elections or installs in the idle cluster did not end");
    }
    cluster.getNodes().forEach(this::requireSnapshot);
    long followers = cluster.getSavedVoters() & ~cluster.resolveNodes(Nodes.LEADER);
    if (followers != 0
        && context
            .target()
            .getTarget()
            .getCapabilities()
            .contains(Capability.LEADERSHIP_TRANSFER)) {
      requireTransfer(
          context
              .createRandom("successor", 0)
              .drawElement(cluster.selectNodes(Nodes.createNamed(followers))));
    }
    cluster.setSettling(false);
  }

  /**
   * Returns whether a heartbeat of the slowest clock is answered before a timeout of the fastest.
   */
  private boolean areHeartbeatsTimely() {
    long skewPercent = context.getSetting(Setting.CLOCK_SKEW_PERCENT);
    return context.getMicros(Setting.HEARTBEAT_INTERVAL) * 100 / (100 - skewPercent)
            + 4
                * (context.getMicros(Setting.NETWORK_DELAY)
                    + context.getMicros(Setting.DISK_LATENCY))
        < context.getElectionTimeouts(100) / (100 + skewPercent);
  }

  private void restartQuietPeriodIfActive() {
    long count = cluster.getHighestLeaderTerm() + recorder.getStatistics().getInstallCount();
    if (count != activityCount || cluster.getLeader() == null) {
      activityCount = count;
      quietEndMicros =
          context.queue().getNowMicros() + context.getElectionTimeouts(QUIET_ELECTION_TIMEOUTS);
    }
  }

  private void requireSnapshot(ClusterNode node) {
    long appliedIndex = node.getAppliedCommandIndex();
    requireCondition(
        node,
        () ->
            !NodeSet.contains(LivenessCheck.getMembers(validator), node.getId())
                || validator.getNodeView(node.getId()).snapshotIndex() >= appliedIndex,
        () -> node.submitCall(TargetNode::requestSnapshot),
        "the node took no requested snapshot");
  }

  private void requireTransfer(ClusterNode successor) {
    requireCondition(
        successor,
        () ->
            successor.getLeaderTerm() != 0
                || !NodeSet.contains(cluster.getSavedVoters(), successor.getId()),
        () ->
            cluster
                .selectNodes(Nodes.LEADER)
                .forEach(
                    leader ->
                        leader.submitCall(
                            library -> library.transferLeadership(successor.getId()))),
        "the requested leadership transfer to the node did not happen");
  }

  /** Runs {@code request} in each election timeout. After a fault, nothing more is required. */
  private void requireCondition(
      ClusterNode node, BooleanSupplier condition, Runnable request, String problem) {
    FaultMonitor faults = new FaultMonitor(context, cluster);
    long timeoutMicros = liveness.getBoundMicros();
    nextRequestMicros = 0;
    Runnable action =
        () -> {
          faultFree &= faults.isFaultFree();
          if (context.queue().getNowMicros() >= nextRequestMicros) {
            nextRequestMicros = context.queue().getNowMicros() + context.getElectionTimeouts(1);
            request.run();
          }
        };
    if (!liveness.waitUntil(() -> !faultFree || condition.getAsBoolean(), action, timeoutMicros)
        && faults.isFaultFree()) {
      liveness.failNode(node, problem, LivenessCheck.formatTimeout(timeoutMicros));
    }
  }
}
