package io.crashpoint.simulator.liveness;

import io.crashpoint.model.NodeView;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.network.TrafficLog;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.NodeSet;
import java.util.Comparator;

/** Names the stage of the protocol at which a write or a catch-up stalls. */
final class ReplicationDiagnosis {
  private ReplicationDiagnosis() {}

  /** Judges by what followed {@code startMicros}; returns "" if the adapter decodes no message. */
  static String describeStall(
      ConsensusGroup group, TraceValidator validator, ClusterNode node, long startMicros) {
    if (node.isRecovering() || !validator.getClaimLevel().includes(ClaimLevel.MESSAGES)) {
      return "";
    }
    TrafficLog traffic = group.getCluster().getNetwork().getTraffic();
    ClusterNode leader = group.getLeader();
    if (group.getElectionMicros() > startMicros) {
      return "leaders keep changing";
    }
    if (leader == null
        || !group.getCluster().getNetwork().isConnected(leader.getId(), node.getId())) {
      return traffic.describeElections(
          findNewestLogs(group, validator, node), group.resolveNodes(Nodes.ALL), startMicros);
    }
    NodeView view = validator.getNodeView(node.getId());
    long savedIndex = validator.getLastSavedCommandIndex();
    if (validator.getClaimLevel() == ClaimLevel.LOG
        && view.commitIndex() >= savedIndex
        && group.getAppliedCommandIndex(node) < savedIndex) {
      return "committed entries are not applied";
    }
    long followers =
        node == leader
            ? LivenessCheck.getMembers(validator)
            : NodeSet.createSingleton(node.getId());
    return traffic.describeReplication(leader.getId(), followers, startMicros);
  }

  /** Returns the {@link NodeSet} with the newest log among the nodes that {@code node} reaches. */
  private static long findNewestLogs(
      ConsensusGroup group, TraceValidator validator, ClusterNode node) {
    Comparator<NodeView> logOrder =
        Comparator.comparingLong(NodeView::lastTerm).thenComparingLong(NodeView::lastIndex);
    NodeView newest = validator.getNodeView(node.getId());
    long nodes = 0;
    for (ClusterNode peer : group.getCluster().getNodes()) {
      NodeView view = validator.getNodeView(peer.getId());
      int order = logOrder.compare(view, newest);
      if (order >= 0
          && peer.isRunning()
          && group.getCluster().getNetwork().isConnected(node.getId(), peer.getId())) {
        nodes = (order == 0 ? nodes : 0) | NodeSet.createSingleton(peer.getId());
        newest = view;
      }
    }
    return nodes;
  }
}
