package io.crashpoint.simulator.liveness;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.PendingRequests;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Progress without a minority: a connected quorum must save a write and answer a read. Nodes with
 * damaged data are isolated meanwhile, and count as failed.
 */
public final class MajorityCheck {
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private final TraceValidator validator;
  private final LivenessCheck liveness;
  private final FaultMonitor faults;
  private long connectedNodes;
  private final boolean configurationsKnown;
  private boolean progressRequired = true;

  public MajorityCheck(
      RunContext context, ConsensusGroup group, Clients clients, Recorder recorder) {
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    validator = group.getValidator();
    liveness = new LivenessCheck(context, group, clients, recorder);
    faults = new FaultMonitor(context, group);
    configurationsKnown = context.getClaimLevel() == ClaimLevel.LOG;
  }

  /** Returns why no progress could be required without {@code failedNodes}, or null. */
  public @Nullable String checkProgress(long failedNodes) {
    long damagedNodes = cluster.getCorruptedNodes() & ~failedNodes;
    connectedNodes = group.resolveNodes(Nodes.ALL) & ~failedNodes & ~damagedNodes;
    liveness.endFaults(Nodes.createNamed(connectedNodes));
    cluster.getNetwork().isolateNodes(damagedNodes);
    if (!cluster.toleratesPartialPartitions()) {
      cluster.getNetwork().isolateNodes(failedNodes);
    }
    requireProgress(liveness::isWriteSaved, liveness::addWrite, "saved no write");
    validator.recordPrecondition(
        Precondition.MAJORITY_PROGRESS, progressRequired && isProgressRequired());
    long readCount = clients.getAnsweredReadCount();
    if (clients.areReadsSupported()) {
      requireProgress(
          () -> clients.getAnsweredReadCount() > readCount,
          () -> clients.callLeader(true),
          "answered no read");
    }
    requireRequestCompletion();
    if (damagedNodes != 0) {
      cluster.getNetwork().healNodes(damagedNodes);
    }
    cluster.setSettling(false);
    return progressRequired
        ? null
        : "a fault was active, or the other nodes were no quorum of each possible voter set";
  }

  /** A request that waits for a failed node would block the one that replaces that node. */
  private void requireRequestCompletion() {
    ClusterNode leader = group.getLeader();
    if (leader == null
        || !NodeSet.contains(connectedNodes, leader.getId())
        || !leader.hasRequestTimeouts()) {
      return;
    }
    PendingRequests requests =
        Objects.requireNonNull(group.findReplica(leader)).getPendingRequests();
    BooleanSupplier completed = requests.createCompletionCondition();
    requireProgress(
        () -> group.getLeaderTerm(leader) == 0 || completed.getAsBoolean(),
        () -> liveness.triggerDeferredRequests(leader),
        "left a request pending");
    validator.recordPrecondition(
        Precondition.MAJORITY_REQUESTS, progressRequired && requests.hasHadRequest());
  }

  private void requireProgress(BooleanSupplier condition, Runnable request, String problem) {
    Runnable action =
        () -> {
          progressRequired &= isProgressRequired();
          request.run();
        };
    WaitResult result =
        liveness.progress.waitUntil(() -> !progressRequired || condition.getAsBoolean(), action);
    if (!result.isCompleted() && isProgressRequired()) {
      long voters = connectedNodes & validator.getSavedConfiguration().voters();
      long leader = voters & group.resolveNodes(Nodes.LEADER);
      ClusterNode node = cluster.getNode(Long.numberOfTrailingZeros(leader == 0 ? voters : leader));
      if (liveness.isWriteSaved()) {
        liveness.stalls.reportStall(result, node, "a connected majority " + problem);
      } else {
        liveness.stalls.reportReplicationStall(result, node, "a connected majority " + problem);
      }
    }
  }

  /**
   * The configuration of any running node may be the one that an election needs. Below claim level
   * LOG, a node's log may hold any that was requested.
   */
  private boolean isProgressRequired() {
    long eligibleNodes = findEligibleNodes();
    return faults.isFaultFree(connectedNodes)
        && (configurationsKnown
            || group.getMembershipRequests().isQuorumOfAnyOutcome(eligibleNodes))
        && isQuorum(eligibleNodes, validator.getSavedConfiguration())
        && cluster.getNodes().stream()
            .filter(node -> group.getAppliedCommandIndex(node) >= 0)
            .allMatch(
                node ->
                    isQuorum(eligibleNodes, validator.getNodeView(node.getId()).configuration()));
  }

  /** A node that lost its disk may need the failed nodes for its catch-up. */
  private long findEligibleNodes() {
    long nodes = 0;
    for (ClusterNode node : cluster.getNodes()) {
      Replica replica = group.findReplica(node);
      if (replica != null && replica.isQuorumEligible() && !node.wasDiskReplaced()) {
        nodes |= NodeSet.createSingleton(node.getId());
      }
    }
    return nodes & connectedNodes;
  }

  private static boolean isQuorum(long nodes, Configuration configuration) {
    return isMajority(nodes, configuration.voters())
        && isMajority(nodes, configuration.outgoingVoters());
  }

  private static boolean isMajority(long nodes, long voters) {
    return voters == 0 || 2 * Long.bitCount(nodes & voters) > Long.bitCount(voters);
  }
}
