package io.crashpoint.simulator.liveness;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.Configuration;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * What a cluster that serves clients again must also finish. A leftover harms only much later: a
 * joint configuration when the outgoing voters are shut down.
 */
final class CleanupCheck {
  private final Cluster cluster;
  private final TraceValidator validator;
  private final LivenessCheck liveness;
  private final FaultMonitor faults;

  CleanupCheck(
      RunContext context, Cluster cluster, TraceValidator validator, LivenessCheck liveness) {
    this.cluster = cluster;
    this.validator = validator;
    this.liveness = liveness;
    faults = new FaultMonitor(context, cluster);
  }

  void checkCleanup() {
    Configuration saved = validator.getSavedConfiguration();
    if (saved.outgoingVoters() != 0 && cluster.hasCapability(Capability.AUTOMATIC_JOINT_EXIT)) {
      requireJointExit(saved);
    }
  }

  private void requireJointExit(Configuration joint) {
    long timeoutMicros = liveness.getBoundMicros();
    ClusterNode voter = cluster.getNode(Long.numberOfTrailingZeros(joint.voters()));
    if (isOverdue(voter, () -> !validator.getSavedConfiguration().equals(joint), timeoutMicros)) {
      liveness.failNode(
          Objects.requireNonNullElse(cluster.getLeader(), voter),
          "the joint configuration was not left",
          liveness.describeWaitEnd(timeoutMicros));
    }
  }

  /** Waits for {@code condition}; returns whether it timed out although no fault occurred. */
  private boolean isOverdue(ClusterNode node, BooleanSupplier condition, long timeoutMicros) {
    return faults.isFaultFree()
        && !liveness.waitForDeferredWork(node, condition, timeoutMicros)
        && faults.isFaultFree();
  }
}
