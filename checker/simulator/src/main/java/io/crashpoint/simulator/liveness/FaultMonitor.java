package io.crashpoint.simulator.liveness;

import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.run.RunContext;

/**
 * Tells whether the cluster was free of faults since this object's creation. The search may inject
 * one at any time.
 */
final class FaultMonitor {
  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final long startMicros;
  private final int endedCount;

  FaultMonitor(RunContext context, ConsensusGroup group) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    startMicros = context.queue().getNowMicros();
    endedCount = countEndedIncarnations();
  }

  boolean isFaultFree() {
    return isFaultFree(group.resolveNodes(Nodes.ALL));
  }

  /**
   * An earlier I/O error may count while its incarnation runs. Damage to synced data counts for
   * good, but only in the node set {@code connectedNodes}.
   */
  boolean isFaultFree(long connectedNodes) {
    return !context.queue().isHalted()
        && countEndedIncarnations() == endedCount
        && cluster.getSlowCallEndMicros() <= startMicros
        && (cluster.getCorruptedNodes() & connectedNodes) == 0
        && cluster.getNodes().stream()
            .noneMatch(node -> node.isRunning() && node.isStallExemptSince(startMicros));
  }

  private int countEndedIncarnations() {
    int count = 0;
    for (ClusterNode node : cluster.getNodes()) {
      count += node.getIncarnationNumber() - (node.isRunning() ? 1 : 0);
    }
    return count;
  }
}
