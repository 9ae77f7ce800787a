package io.crashpoint.simulator.cluster;

import io.crashpoint.model.NodeView;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the disks that a cluster loses to those that its target claims to survive: one, or with
 * {@link Capability#MINORITY_DISK_LOSS} a minority of every voter set since the oldest copy. A
 * later voter change that would break that waits until the nodes have caught up.
 */
final class DiskLossBudget {
  private final RunContext context;
  private final Cluster cluster;

  /** The highest index at which any log had each voter set. */
  private final Map<Long, Long> indexesByVoters = new HashMap<>();

  /** For each node's latest copy, the index of a configuration that it knew to be committed. */
  private final Map<Integer, Long> copyIndexesByNode = new HashMap<>();

  /** For each node that has not caught up since its loss, the last command saved before that. */
  private final Map<Integer, Long> missedIndexesByNode = new HashMap<>();

  private long lostNodes;
  private boolean replicaDeleted;
  private long oldestCopyIndex = Long.MAX_VALUE;

  DiskLossBudget(RunContext context, Cluster cluster) {
    this.context = context;
    this.cluster = cluster;
    indexesByVoters.put(context.scenario().settings().getInitialVoters(), 0L);
  }

  void recordConfiguration(long index, @Nullable Configuration configuration) {
    if (configuration != null) {
      indexesByVoters.merge(configuration.voters(), index, Math::max);
      if (configuration.outgoingVoters() != 0) {
        indexesByVoters.merge(configuration.outgoingVoters(), index, Math::max);
      }
    }
  }

  void recordCopy(ClusterNode node) {
    NodeView view = node.getLatestValidator().getNodeView(node.getId());
    boolean known =
        context.getClaimLevel() == ClaimLevel.LOG
            && cluster.getGroups().size() == 1
            && node.getLatestValidator().isServing(node.getId())
            && view.configurationIndex() <= Math.min(view.commitIndex(), view.durableIndex());
    if (known) {
      // No node appends the first configuration of a restored cluster, whose index is above 0.
      recordConfiguration(view.configurationIndex(), view.configuration());
    }
    copyIndexesByNode.put(node.getId(), known ? view.configurationIndex() : 0);
  }

  /**
   * Returns why {@code node} may not lose its disk, or else counts that loss and returns null.
   *
   * @param toLatestCopy whether the node returns on its latest copy. Any other disk counts as a
   *     copy from the cluster's start
   */
  @Nullable String reserveLoss(int node, boolean toLatestCopy) {
    long nodes = lostNodes | NodeSet.createSingleton(node);
    long copyIndex =
        Math.min(oldestCopyIndex, toLatestCopy ? copyIndexesByNode.getOrDefault(node, 0L) : 0);
    if (cluster.getGroups().size() > 1 && (lostNodes != 0 || replicaDeleted)) {
      return "a cluster of several groups loses one disk at most, and none after a member's replica was deleted";
    }
    String refusal = lostNodes == 0 ? null : refuseFurtherLoss(nodes, copyIndex);
    if (refusal == null) {
      lostNodes = nodes;
      missedIndexesByNode.put(
          node, cluster.getNode(node).getLatestValidator().getLastSavedCommandIndex());
      oldestCopyIndex = copyIndex;
    }
    return refusal;
  }

  /** Returns why {@code voters} may not be requested of {@code leader} now, or null. */
  @Nullable String findWithholdingCause(ConsensusGroup group, ClusterNode leader, long voters) {
    missedIndexesByNode
        .entrySet()
        .removeIf(entry -> hasCaughtUp(group, entry.getKey(), entry.getValue()));
    // A node that is no member joins like a spare, and no leader repairs it before that.
    Configuration known = group.getValidator().getNodeView(leader.getId()).configuration();
    long laggingMembers =
        missedIndexesByNode.keySet().stream().mapToLong(NodeSet::createSingleton).sum()
            & (known.voters() | known.outgoingVoters() | known.learners());
    if (Long.bitCount(laggingMembers & voters) <= 1 || isMinority(laggingMembers, voters)) {
      return null;
    }
    return "the voters %s were not requested, because %s lost their disks and were not yet caught up and quorum-eligible"
        .formatted(NodeSet.formatNodes(voters), NodeSet.formatNodes(laggingMembers & voters));
  }

  /**
   * A request may take effect at any later time, so {@code voters} count for the rest of the run.
   */
  void recordRequest(long voters) {
    indexesByVoters.put(voters, Long.MAX_VALUE);
  }

  /** A node that rejoins with a new replica is like one that has lost its disk. */
  void recordReplicaDeletion() {
    replicaDeleted = true;
  }

  boolean hasLostDisk() {
    return lostNodes != 0;
  }

  private boolean hasCaughtUp(ConsensusGroup group, int id, long missedIndex) {
    ClusterNode node = cluster.getNode(id);
    Replica replica = group.findReplica(node);
    return replica != null
        && replica.isQuorumEligible()
        && group.getAppliedCommandIndex(node) >= missedIndex;
  }

  private static boolean isMinority(long nodes, long voters) {
    return 2 * Long.bitCount(voters & nodes) < Long.bitCount(voters);
  }

  private @Nullable String refuseFurtherLoss(long nodes, long copyIndex) {
    if (!context.target().getTarget().getCapabilities().contains(Capability.MINORITY_DISK_LOSS)) {
      return "a cluster loses at most one disk, unless its target declares MINORITY_DISK_LOSS";
    }
    if (context.getClaimLevel() != ClaimLevel.LOG
        && context.startedSteps().getSteps().stream()
            .anyMatch(Step.ChangeVoters.class::isInstance)) {
      return "below claim level LOG, the voter sets after a voter change are unknown";
    }
    return indexesByVoters.entrySet().stream()
        .filter(entry -> entry.getValue() >= copyIndex)
        .map(Map.Entry::getKey)
        .filter(voters -> !isMinority(nodes, voters))
        .min(Comparator.naturalOrder())
        .map(
            voters ->
                "the lost disks %s would be no minority of the voters %s; use restore for that"
                    .formatted(NodeSet.formatNodes(nodes), NodeSet.formatNodes(voters)))
        .orElse(null);
  }
}
