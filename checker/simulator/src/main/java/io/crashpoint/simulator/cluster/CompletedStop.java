package io.crashpoint.simulator.cluster;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.simulator.application.WorkloadDriver;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.Event;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A process whose library has completed a clean stop. It checks what the stop promises, and lets
 * the process run on for a while, as a host does that outlives its node. The host then closes the
 * workload's state.
 */
final class CompletedStop {
  private final RunContext context;
  private final Cluster cluster;
  private final ClusterNode node;
  private final Incarnation process;
  private final Runnable exit;
  private @Nullable String firstProblem;
  private boolean closeFailed;

  /** {@code exit} ends {@code process} without a failure, if it is still running. */
  CompletedStop(
      RunContext context, Cluster cluster, ClusterNode node, Incarnation process, Runnable exit) {
    this.context = context;
    this.cluster = cluster;
    this.node = node;
    this.process = process;
    this.exit = exit;
  }

  /** Runs after the task that completed the stop. The process exits after {@code lingerMicros}. */
  void checkCompletion(long lingerMicros) {
    String pendingRequest = process.describePendingRequest();
    if (pendingRequest != null) {
      reportFailure(
          Event.FailureKind.STALLED, pendingRequest + " before its stop ended", pendingRequest);
    } else if (hasCapability(Capability.STOP_CLOSES_FILES)) {
      requireClosedFiles();
    }
    if (lingerMicros > 0 && hasCapability(Capability.STOP_ENDS_WORK)) {
      recordPrecondition(Precondition.HOST_OUTLIVES_NODE);
    }
    exitAt(context.queue().getNowMicros() + lingerMicros);
  }

  private void requireClosedFiles() {
    recordPrecondition(Precondition.CLOSED_FILES_AT_STOP);
    String problem = "the completed stop left a file open: ";
    process.getDisk().listOpenPaths().stream()
        .filter(path -> !WorkloadDriver.isWorkloadPath(path))
        .findFirst()
        .ifPresent(
            path ->
                reportFailure(
                    Event.FailureKind.LEAKED,
                    problem + path,
                    problem + node.getRunningTarget().getFileRole(path)));
  }

  /** A check of progress ends every fault, and so this delay. */
  private void exitAt(long exitMicros) {
    long remainingMicros = exitMicros - context.queue().getNowMicros();
    if (remainingMicros <= 0 || cluster.isSettling() || !process.isAlive()) {
      closeWorkloadAndExit();
    } else {
      context
          .queue()
          .scheduleAfter(
              Math.min(remainingMicros, context.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL)),
              () -> exitAt(exitMicros));
    }
  }

  private void closeWorkloadAndExit() {
    if (context.getWorkload() == null || !process.isAlive()) {
      exit.run();
      return;
    }
    process.submitTask(
        () -> {
          try {
            for (GroupMember member : node.getMembers()) {
              member.getReplica().closeWorkload();
            }
          } catch (IOException | RuntimeException | Error failure) {
            closeFailed = true;
            throw failure;
          }
          context.queue().scheduleAfter(0, exit);
        });
  }

  /** Returns whether the workload's close threw, which the library's stop does not exempt. */
  boolean hasCloseFailed() {
    return closeFailed;
  }

  /** Reports a storage call that changes {@code path}, unless that file is the workload's. */
  void reportMutation(String path) {
    if (!WorkloadDriver.isWorkloadPath(path)) {
      reportAction("changed the file " + node.getRunningTarget().getFileRole(path));
    }
  }

  /** An action that the ending task made before its exception is still reported. */
  void exitAfterException() {
    reportFirstProblem();
    exit.run();
  }

  /** Reports that the library did {@code action}, a verb phrase without indexes or node names. */
  void reportAction(String action) {
    if (firstProblem == null && hasCapability(Capability.STOP_ENDS_WORK)) {
      firstProblem = "the node " + action + " after its stop had completed";
      // The action belongs to a task of the node, which must end first.
      context.queue().scheduleAfter(0, this::reportFirstProblem);
    }
  }

  private void reportFirstProblem() {
    if (firstProblem != null) {
      reportFailure(Event.FailureKind.ACTIVE_AFTER_STOP, firstProblem, firstProblem);
    }
  }

  private void reportFailure(Event.FailureKind kind, String reason, String site) {
    if (process.isAlive()) {
      node.handleFailure(kind, new FailureCause(reason, site));
    }
  }

  private void recordPrecondition(Precondition precondition) {
    node.getMembers()
        .forEach(member -> member.getGroup().getValidator().recordPrecondition(precondition));
  }

  private boolean hasCapability(Capability capability) {
    return node.getRunningTarget().getCapabilities().contains(capability);
  }
}
