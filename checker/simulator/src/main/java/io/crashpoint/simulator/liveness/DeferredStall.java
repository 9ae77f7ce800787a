package io.crashpoint.simulator.liveness;

import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.util.function.Consumer;

/** Reports what an observer of events has found. It must not end a node inside that node's task. */
final class DeferredStall {
  private DeferredStall() {}

  /** Ends the running incarnation of {@code node} as stalled, after the current task. */
  static void reportStall(RunContext context, ClusterNode node, FailureCause cause) {
    scheduleReport(
        context, node, incarnation -> node.handleFailure(Event.FailureKind.STALLED, cause));
  }

  /** Like {@link #reportStall}, for an action that no I/O error allows. */
  static void reportWrongAction(RunContext context, ClusterNode node, FailureCause cause) {
    scheduleReport(
        context, node, incarnation -> node.getExits().reportWrongAction(incarnation, cause));
  }

  private static void scheduleReport(
      RunContext context, ClusterNode node, Consumer<Incarnation> report) {
    node.withIncarnation(
        incarnation ->
            context
                .queue()
                .scheduleAfter(
                    0,
                    () -> {
                      if (incarnation.isAlive()) {
                        report.accept(incarnation);
                      }
                    }));
  }
}
