package io.crashpoint.simulator.liveness;

import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;

/** Reports what an observer of events has found. It must not end a node inside that node's task. */
final class DeferredStall {
  private DeferredStall() {}

  /** Ends the running incarnation of {@code node} as stalled, after the current task. */
  static void reportStall(RunContext context, ClusterNode node, FailureCause cause) {
    node.withIncarnation(
        incarnation ->
            context
                .queue()
                .scheduleAfter(
                    0,
                    () -> {
                      if (incarnation.isAlive()) {
                        node.handleFailure(Event.FailureKind.STALLED, cause);
                      }
                    }));
  }
}
