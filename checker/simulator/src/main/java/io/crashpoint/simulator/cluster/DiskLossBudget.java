package io.crashpoint.simulator.cluster;

import io.crashpoint.model.NodeView;
import io.crashpoint.scenario.step.Step;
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
 * {@link Capability#MINORITY_DISK_LOSS} a minority of every voter set since the oldest copy.
 */
final class DiskLossBudget {
  private final RunContext context;
  private final Cluster cluster;

  /** The highest index at which any log had each voter set. */
  private final Map<Long, Long> indexesByVoters = new HashMap<>();

  /** For each node's latest copy, the index of a configuration that it knew to be committed. */
  private final Map<Integer, Long> copyIndexesByNode = new HashMap<>();

  private long lostNodes;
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
    NodeView view = node.getFirstValidator().getNodeView(node.getId());
    boolean known =
        context.getClaimLevel() == ClaimLevel.LOG
            && cluster.getGroups().size() == 1
            && node.getFirstValidator().isServing(node.getId())
            && view.configurationIndex() <= Math.min(view.commitIndex(), view.durableIndex());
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
    String refusal = lostNodes == 0 ? null : refuseFurtherLoss(nodes, copyIndex);
    if (refusal == null) {
      lostNodes = nodes;
      oldestCopyIndex = copyIndex;
    }
    return refusal;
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
        .filter(voters -> 2 * Long.bitCount(voters & nodes) >= Long.bitCount(voters))
        .min(Comparator.naturalOrder())
        .map(
            voters ->
                "the lost disks %s would be no minority of the voters %s; use restore for that"
                    .formatted(NodeSet.formatNodes(nodes), NodeSet.formatNodes(voters)))
        .orElse(null);
  }
}
