package io.crashpoint.simulator.liveness;

import io.crashpoint.model.NodeView;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.network.TrafficLog;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.NodeSet;

/** Names the stage of the protocol at which a write or a catch-up stalls. */
final class ReplicationDiagnosis {
  private ReplicationDiagnosis() {}

  /** Judges by what followed {@code startMicros}; returns "" if the adapter decodes no message. */
  static String describeStall(
      Cluster cluster, TraceValidator validator, ClusterNode node, long startMicros) {
    if (node.isRecovering() || !validator.getClaimLevel().includes(ClaimLevel.MESSAGES)) {
      return "";
    }
    TrafficLog traffic = cluster.getNetwork().getTraffic();
    ClusterNode leader = cluster.getLeader();
    if (cluster.getElectionMicros() > startMicros) {
      return "leaders keep changing";
    }
    if (leader == null || !cluster.getNetwork().isConnected(leader.getId(), node.getId())) {
      return traffic.describeElections(LivenessCheck.getMembers(validator), startMicros);
    }
    NodeView view = validator.getNodeView(node.getId());
    long savedIndex = validator.getLastSavedCommandIndex();
    if (validator.getClaimLevel() == ClaimLevel.LOG
        && view.commitIndex() >= savedIndex
        && node.getAppliedCommandIndex() < savedIndex) {
      return "committed entries are not applied";
    }
    long followers =
        node == leader
            ? LivenessCheck.getMembers(validator)
            : NodeSet.createSingleton(node.getId());
    return traffic.describeReplication(leader.getId(), followers, startMicros);
  }
}
