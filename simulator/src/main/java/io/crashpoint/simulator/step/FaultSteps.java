package io.crashpoint.simulator.step;

import io.crashpoint.scenario.config.Situation;
import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.RollbackGuard;
import io.crashpoint.simulator.fault.FaultInjector;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import java.util.List;

/** Runs the steps that crash a node or replace its disk. */
final class FaultSteps {
  private final RunContext context;
  private final Cluster cluster;
  private final Recorder recorder;
  private final EventQueue queue;
  private boolean diskLost;

  FaultSteps(RunContext context, Cluster cluster, Recorder recorder) {
    this.context = context;
    this.cluster = cluster;
    this.recorder = recorder;
    queue = context.queue();
  }

  void injectFault(long nodes, Step.Crash step, int stepIndex) {
    if (!step.isArmedFault()) {
      if (!isAnyNodeRunning(step.nodes())) {
        cluster
            .getFaultInjector()
            .recordSkippedStep(step, stepIndex, "none of its nodes was running");
      }
      cluster.crashNodes(step.nodes().plus(step.peers()), step.getEffect());
    } else {
      cluster.getFaultInjector().armStep(nodes, step, stepIndex);
    }
  }

  /**
   * No protocol survives the loss of a majority's disks, so this needs at least three voters and
   * happens once.
   */
  void loseDisk(List<ClusterNode> nodes, Step step, int stepIndex) {
    FaultInjector injector = cluster.getFaultInjector();
    if (nodes.isEmpty()) {
      injector.recordSkippedStep(step, stepIndex, "none of its nodes had been started");
    } else if (diskLost) {
      injector.recordSkippedStep(step, stepIndex, "at most one disk is lost in a run");
    } else if (context.getSetting(Setting.VOTERS) < 3) {
      injector.recordSkippedStep(step, stepIndex, "cluster.voters is less than 3");
    } else if (step instanceof Step.LoseDisk loss) {
      diskLost = true;
      recorder.getStatistics().noteSituation(Situation.LOST_DISK, true);
      nodes.get(0).loseDisk(loss.olderCopy());
    } else if (queue.runUntil(
        () -> isRollbackDetectable(nodes.get(0)), context.getElectionTimeouts(2))) {
      diskLost = true;
      recorder.getStatistics().noteSituation(Situation.DISK_ROLLBACK, true);
      nodes.get(0).rollBackDisk();
    } else {
      injector.recordSkippedStep(
          step, stepIndex, "a peer had handled no response from the node's latest incarnation");
    }
  }

  /** Waits until no rollback is pending; returns false on a timeout. */
  boolean waitForRollbackDetection() {
    RollbackGuard guard = cluster.getRollbackGuard();
    return !guard.isRollbackPending()
        || queue.runUntil(() -> !guard.isRollbackPending(), context.getElectionTimeouts(8));
  }

  private boolean isRollbackDetectable(ClusterNode node) {
    for (ClusterNode peer : cluster.getNodes()) {
      peer.updateWitnessState();
    }
    return cluster.getRollbackGuard().isRollbackDetectable(node.getId());
  }

  private boolean isAnyNodeRunning(Nodes nodes) {
    for (ClusterNode node : cluster.selectNodes(nodes)) {
      if (node.isRunning()) {
        return true;
      }
    }
    return false;
  }
}
