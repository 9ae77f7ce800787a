package io.crashpoint.simulator.step;

import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.cluster.DiskFaults;
import java.util.List;

/** Runs the steps that crash a node or replace its disk. */
final class FaultSteps {
  private final ConsensusGroup group;
  private final Cluster cluster;

  FaultSteps(ConsensusGroup group) {
    this.group = group;
    cluster = group.getCluster();
  }

  void injectFault(long nodes, Step.Crash step, int stepIndex) {
    if (!step.isArmedFault()) {
      if (!isAnyNodeRunning(step.nodes())) {
        cluster
            .getFaultInjector()
            .recordSkippedStep(step, stepIndex, "none of its nodes was running");
      }
      cluster.crashNodes(group.selectNodes(step.nodes().plus(step.peers())), step.getEffect());
    } else {
      cluster.getFaultInjector().armStep(nodes, step, stepIndex);
    }
  }

  /** Runs a step for the disk or the state machine of the first of {@code nodes}. */
  void runNodeStep(List<ClusterNode> nodes, Step.Injecting step, int stepIndex) {
    DiskFaults faults = cluster.getDiskFaults();
    if (nodes.isEmpty()) {
      cluster
          .getFaultInjector()
          .recordSkippedStep(step, stepIndex, "none of its nodes had been started");
    } else if (step instanceof Step.FailStateMachine failure) {
      cluster.getStateMachineFaults().armStep(nodes.get(0).getId(), failure, stepIndex);
    } else if (step instanceof Step.CopyDisk copy) {
      faults.copyDisk(nodes.get(0), copy, stepIndex);
    } else if (step instanceof Step.LoseFile loss) {
      faults.loseFile(nodes.get(0), loss, stepIndex);
    } else if (step instanceof Step.LoseDisk loss) {
      faults.loseDisk(nodes.get(0), loss, stepIndex);
    } else if (step instanceof Step.RollBackDisk rollback) {
      faults.rollBackDisk(nodes.get(0), rollback, stepIndex);
    } else {
      throw new IllegalArgumentException("no case for step " + step.format());
    }
  }

  private boolean isAnyNodeRunning(Nodes nodes) {
    for (ClusterNode node : group.selectNodes(nodes)) {
      if (node.isRunning()) {
        return true;
      }
    }
    return false;
  }
}
