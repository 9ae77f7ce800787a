package io.crashpoint.simulator.cluster;

import io.crashpoint.simulator.application.Observation;
import io.crashpoint.simulator.application.WorkloadObligation;

/** Checks the workload's states of one group. Both methods may run inside a node's task. */
public interface WorkloadMonitor {
  /** That of a run without a workload. */
  WorkloadMonitor NONE = new WorkloadMonitor() {};

  /** Receives each observation of the state on {@code node}. */
  default void observeWorkload(ClusterNode node, Observation observation) {}

  /** Returns what a recovery of {@code node} from this instant must satisfy. */
  default WorkloadObligation getObligation(ClusterNode node) {
    return WorkloadObligation.NONE;
  }
}
