package io.crashpoint.simulator.liveness;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.network.Network;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.trace.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * Requires that a follower can lead. It gets the newest log of a bare majority, which can then
 * elect no other node. Otherwise, a voter that never campaigns would go unnoticed while its peers
 * do.
 */
public final class SuccessorCheck {
  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private final Recorder recorder;

  public SuccessorCheck(
      RunContext context, ConsensusGroup group, Clients clients, Recorder recorder) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    this.recorder = recorder;
  }

  /** Returns why none of the {@link NodeSet} {@code candidates} could be checked, or null. */
  public @Nullable String checkSuccessor(long candidates) {
    new LivenessCheck(context, group, clients, recorder).checkLiveness();
    long voters = group.getSavedVoters();
    long leader = group.resolveNodes(Nodes.LEADER);
    if (Long.bitCount(voters) < 3) {
      return "a group of fewer than 3 voters has no minority";
    }
    if ((candidates & voters & ~leader) == 0) {
      return (candidates & leader) == 0 ? "it names no voter" : null;
    }
    int successor = selectSuccessor(candidates & voters & ~leader);
    long laggingVoters = voters & ~leader & ~NodeSet.createSingleton(successor);
    while (Long.bitCount(laggingVoters) > Long.bitCount(voters) / 2) {
      laggingVoters ^= Long.highestOneBit(laggingVoters);
    }
    long minority = (voters | leader) & ~laggingVoters & ~NodeSet.createSingleton(successor);

    Network network = cluster.getNetwork();
    cluster.setSettling(true);
    network.isolateNodes(laggingVoters);
    appendEntry(successor);
    network.isolateNodes(minority);
    network.healNodes(laggingVoters);
    cluster.setSettling(false);
    String cause = new MajorityCheck(context, group, clients, recorder).checkProgress(minority);
    network.healNodes(minority);
    group.getValidator().recordPrecondition(Precondition.SUCCESSOR_PROGRESS, cause == null);
    return cause;
  }

  private int selectSuccessor(long followers) {
    int installer = recorder.getStatistics().getLastInstallNode();
    int[] nodes = NodeSet.toArray(followers);
    return installer != NodeSet.NO_NODE && NodeSet.contains(followers, installer)
        ? installer
        : nodes[
            context
                .createRandom("successor", context.queue().getNowMicros())
                .nextInt(nodes.length)];
  }

  private void appendEntry(int node) {
    TraceValidator validator = group.getValidator();
    long previousIndex = validator.getNodeView(node).lastIndex();
    clients.callLeader(false);
    context
        .queue()
        .runUntil(
            () -> validator.getNodeView(node).lastIndex() > previousIndex,
            context.getElectionTimeouts(1));
  }
}
