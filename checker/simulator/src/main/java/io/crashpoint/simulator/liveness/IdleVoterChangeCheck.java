package io.crashpoint.simulator.liveness;

import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Capability;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Requires a voter change that an idle cluster without faults has left incomplete. The next write
 * could complete it, so the end of the run would not show the stall.
 *
 * <p>A cluster is idle if no client has an operation to send. What its nodes exchange meanwhile is
 * the library's choice, and does not count.
 */
public final class IdleVoterChangeCheck {
  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private final LivenessCheck liveness;
  private final FaultMonitor faults;

  /** Must be created before the change is first requested. */
  public IdleVoterChangeCheck(
      RunContext context, ConsensusGroup group, Clients clients, Recorder recorder) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    liveness = new LivenessCheck(context, group, clients, recorder);
    faults = new FaultMonitor(context, group);
  }

  /**
   * If the cluster is idle without faults, repeats {@code request} until {@code completed} holds or
   * a fault occurs. Otherwise it does not affect the run.
   */
  public void requireCompletion(BooleanSupplier completed, Runnable request) {
    if (completed.getAsBoolean()
        || !context.target().getTarget().getCapabilities().contains(Capability.STEADY_STATE)
        || !clients.isIdle()
        || !isFaultFree()) {
      return;
    }
    long timeoutMicros = liveness.bounds.getBoundMicros();
    cluster.setSettling(true);
    if (!liveness.waitUntil(
        () -> completed.getAsBoolean() || !faults.isFaultFree(), request, timeoutMicros)) {
      liveness.failNode(
          group.getLeader(),
          "the requested voter change did not commit in an idle cluster",
          liveness.describeWaitEnd(timeoutMicros));
    }
    cluster.setSettling(false);
  }

  /** A node that lost its disk may wait for a write before it counts in a quorum. */
  private boolean isFaultFree() {
    List<ClusterNode> nodes = group.selectNodes(Nodes.ALL);
    return faults.isFaultFree()
        && !liveness.isAnyNodeBlocked()
        && group.getLeader() != null
        && nodes.stream()
            .allMatch(
                node -> node.isRunning() && !node.wasDiskReplaced() && isConnected(node, nodes));
  }

  private boolean isConnected(ClusterNode node, List<ClusterNode> peers) {
    return peers.stream()
        .allMatch(peer -> cluster.getNetwork().isConnected(node.getId(), peer.getId()));
  }
}
