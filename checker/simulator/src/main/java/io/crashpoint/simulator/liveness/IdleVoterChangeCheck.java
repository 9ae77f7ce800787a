package io.crashpoint.simulator.liveness;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.NodeSet;
import java.util.Arrays;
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
  private final ProgressWait progress;
  private final StallReporter stalls;
  private final FaultMonitor faults;
  private final boolean initiallyIdle;
  private final long initialVoters;
  private final long requestedVoters;
  private final long startMicros;
  private long lastLagMicros;

  /** Whether the new voters have had no lag for a whole election timeout during the wait. */
  private boolean caughtUp;

  /** Must be created before the change is first requested. */
  public IdleVoterChangeCheck(
      RunContext context,
      ConsensusGroup group,
      Clients clients,
      Recorder recorder,
      long requestedVoters) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    progress = new ProgressWait(context, group, recorder.getBudget());
    stalls = new StallReporter(context, group, recorder.getStatistics());
    faults = new FaultMonitor(context, group);
    initiallyIdle = clients.isIdle();
    initialVoters = group.getSavedVoters();
    this.requestedVoters = requestedVoters;
    startMicros = context.queue().getNowMicros();
  }

  /**
   * If the cluster is idle without faults, repeats {@code request} until {@code completed} holds or
   * a fault occurs. Otherwise it does not affect the run.
   */
  public void requireCompletion(BooleanSupplier completed, Runnable request) {
    if (!context.target().getTarget().getCapabilities().contains(Capability.STEADY_STATE)
        || !clients.isIdle()
        || !isFaultFree()) {
      return;
    }
    boolean incomplete = !completed.getAsBoolean();
    if (incomplete && isCatchUpIncomplete()) {
      return;
    }
    group
        .getValidator()
        .recordPrecondition(
            Precondition.IDLE_VOTER_CHANGE,
            incomplete || (initiallyIdle && group.getSavedVoters() != initialVoters));
    if (!incomplete) {
      return;
    }
    cluster.setSettling(true);
    lastLagMicros = context.queue().getNowMicros();
    WaitResult result =
        progress.waitUntil(
            () -> completed.getAsBoolean() || !faults.isFaultFree(),
            () -> {
              sampleCatchUp();
              request.run();
            });
    if (caughtUp) {
      stalls.reportStall(
          result,
          group.getLeader(),
          "the requested voter change did not commit in an idle cluster");
    }
    cluster.setSettling(false);
  }

  /** A catch-up that ends just after the library has abandoned it does not count. */
  private void sampleCatchUp() {
    long nowMicros = context.queue().getNowMicros();
    if (isCatchUpIncomplete()) {
      lastLagMicros = nowMicros;
    }
    caughtUp |= nowMicros - lastLagMicros >= context.getElectionTimeouts(1);
  }

  /**
   * Returns whether a new voter has been contacted, and still lacks a committed entry of any kind.
   * A library may abandon each catch-up that outlasts a timeout of its own.
   */
  private boolean isCatchUpIncomplete() {
    TraceValidator validator = group.getValidator();
    ClusterNode leader = group.getLeader();
    long commitIndex = leader == null ? 0 : validator.getNodeView(leader.getId()).commitIndex();
    return Arrays.stream(NodeSet.toArray(requestedVoters & ~group.getSavedVoters()))
        .filter(node -> cluster.getNetwork().getTraffic().hasSentTo(node, startMicros))
        .anyMatch(
            node ->
                validator.getNodeView(node).lastIndex() < commitIndex
                    || group.getAppliedCommandIndex(cluster.getNode(node))
                        < validator.getLastSavedCommandIndex());
  }

  /** A node that lost its disk may wait for a write before it counts in a quorum. */
  private boolean isFaultFree() {
    List<ClusterNode> nodes = group.selectNodes(Nodes.ALL);
    return faults.isFaultFree()
        && !progress.isAnyNodeBlocked()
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
