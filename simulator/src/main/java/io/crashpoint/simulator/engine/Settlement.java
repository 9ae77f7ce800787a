package io.crashpoint.simulator.engine;

import io.crashpoint.model.TraceValidator;
import io.crashpoint.simulator.scenario.Action;
import io.crashpoint.simulator.scenario.Parameter;
import io.crashpoint.simulator.scenario.Setting;
import io.crashpoint.simulator.scenario.ValueType;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fault-free end of a run. Within a generous bound of virtual time the cluster must save a new
 * write, and every member of the saved configuration must apply it.
 */
final class Settlement {
  private final RunContext context;
  private final Cluster cluster;
  private final TraceValidator validator;
  private final long previousIndex;

  Settlement(RunContext context, Cluster cluster, TraceValidator validator) {
    this.context = context;
    this.cluster = cluster;
    this.validator = validator;
    previousIndex = validator.getSavedIndex();
  }

  /** Returns the {@link NodeSet} of the saved configuration's voters and learners. */
  static long getMembers(TraceValidator validator) {
    Configuration saved = validator.getSavedConfiguration();
    return saved.voters() | saved.outgoingVoters() | saved.learners();
  }

  void settleCluster() {
    cluster.setSettling(true);
    cluster.getFaultInjector().disarmSteps();
    cluster.getClients().dropBacklog();
    cluster.getNetwork().healNodes(cluster.resolveNodes(ValueType.Nodes.ALL));
    long blockedMicros =
        context.scenario().steps().stream()
            .filter(step -> step.action() == Action.PAUSE || step.action() == Action.STALL_DISK)
            .mapToLong(step -> step.getArgument(Parameter.DURATION))
            .max()
            .orElse(0);
    // Damaged data may legally keep a node down, and with it a quorum, so progress is then awaited
    // briefly but not required.
    boolean corrupted = isAnyNodeCorrupted();
    long bound =
        corrupted
            ? context.getElectionTimeouts(10)
            : context.getLivenessBoundMicros() + blockedMicros;
    boolean settled =
        context
            .queue()
            .repeatUntil(
                this::driveCluster,
                context.getSetting(Setting.HEARTBEAT_INTERVAL),
                () -> isWriteSaved() && findLaggingMember() == null,
                bound);
    if (!settled && !context.queue().isHalted() && !isAnyNodeCorrupted()) {
      reportStall(bound / ValueType.SECOND);
    }
    cluster.setSettling(false);
  }

  private boolean isAnyNodeCorrupted() {
    return cluster.getNodes().stream().anyMatch(ClusterNode::isCorrupted);
  }

  private void driveCluster() {
    cluster.selectNodes(ValueType.Nodes.ALL).forEach(ClusterNode::start);
    if (!isWriteSaved()) {
      cluster.getClients().addWrite();
    }
  }

  private boolean isWriteSaved() {
    return cluster.getClients().getHighestAcknowledgedIndex() > previousIndex;
  }

  private @Nullable ClusterNode findLaggingMember() {
    long members = getMembers(validator);
    for (ClusterNode node : cluster.getNodes()) {
      if (NodeSet.contains(members, node.getId())
          && node.getAppliedCommandIndex() <= previousIndex) {
        return node;
      }
    }
    return null;
  }

  private void reportStall(long boundSeconds) {
    ClusterNode node =
        Objects.requireNonNullElse(
            isWriteSaved() || cluster.getLeader() == null
                ? findLaggingMember()
                : cluster.getLeader(),
            cluster.getNode(0));
    String problem =
        isWriteSaved() ? "the node did not apply a saved write" : "the cluster saved no write";
    node.start();
    node.withIncarnation(
        incarnation ->
            node.handleFailure(
                Event.FailureKind.STALLED,
                new FailureCause(
                    problem + " within " + boundSeconds + " s of virtual time without faults",
                    problem)));
  }
}
