package io.crashpoint.simulator.liveness;

import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.StallDiagnosis;
import io.crashpoint.simulator.recording.RunStatistics;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a {@link WaitResult} into a node's failure, or into an inconclusive run. */
final class StallReporter {
  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final RunStatistics statistics;
  private boolean restartRequired;
  private boolean lastingStall;

  StallReporter(RunContext context, ConsensusGroup group, RunStatistics statistics) {
    this.context = context;
    this.group = group;
    this.statistics = statistics;
    cluster = group.getCluster();
  }

  /** If {@code result} is a stall, ends the incarnation of {@code node}, or else of the first. */
  void reportStall(WaitResult result, @Nullable ClusterNode node, String problem) {
    if (requireVerdict(result, problem)) {
      failNode(result, node, problem, false);
    }
  }

  /** Like {@link #reportStall}, for a {@code problem} that any stage of the protocol may cause. */
  void reportReplicationStall(WaitResult result, @Nullable ClusterNode node, String problem) {
    if (requireVerdict(result, problem)) {
      failNode(result, node, problem, true);
    }
  }

  /** Makes the run inconclusive if {@code result} is undecided. Returns whether it is a stall. */
  boolean requireVerdict(WaitResult result, String problem) {
    if (context.queue().isHalted()) {
      return false;
    }
    if (result.status() == WaitResult.Status.UNDECIDED) {
      lastingStall = true;
      statistics.setUndecidedStall(problem + result.detail());
    }
    return result.status() == WaitResult.Status.STALLED;
  }

  /** Returns whether an I/O error has exempted a stall, which a restart must cure. */
  boolean isRestartRequired() {
    return restartRequired;
  }

  /** Returns whether a stall was reported that no restart is expected to cure. */
  boolean hasLastingStall() {
    return lastingStall;
  }

  private void failNode(
      WaitResult result,
      @Nullable ClusterNode stalledNode,
      String problem,
      boolean replicationStalled) {
    ClusterNode node = Objects.requireNonNullElse(stalledNode, cluster.getNode(0));
    long startMicros = result.windowStartMicros();
    String protocolMechanism =
        replicationStalled
            ? ReplicationDiagnosis.describeStall(group, group.getValidator(), node, startMicros)
            : "";
    node.start();
    // An I/O error exempts this incarnation's stall, but not the next incarnation's.
    restartRequired |= node.hasInjectedError();
    lastingStall |= !node.hasInjectedError();
    List<Incarnation> peers = new ArrayList<>();
    group.selectNodes(Nodes.LEADER).forEach(leader -> leader.withIncarnation(peers::add));
    cluster.getNodes().forEach(peer -> peer.withIncarnation(peers::add));
    StallDiagnosis diagnosis =
        new StallDiagnosis(new FailureCause(problem + result.detail(), problem), startMicros);
    if (replicationStalled) {
      cluster.getNodes().stream()
          .filter(peer -> group.getLeaderTerm(peer) == 0)
          .forEach(follower -> follower.withIncarnation(diagnosis::ignoreOutlivedExceptions));
    }
    if (node.isRunning() || !node.hasInjectedError()) {
      node.failIncarnation(
          Event.FailureKind.STALLED,
          incarnation -> diagnosis.explainStall(incarnation, peers, protocolMechanism));
    }
  }
}
