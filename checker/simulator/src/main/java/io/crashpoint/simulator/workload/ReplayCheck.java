package io.crashpoint.simulator.workload;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.IncarnationHost;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.node.ReplicaHost;
import io.crashpoint.simulator.node.WorkloadDriver.CommandGiven;
import io.crashpoint.simulator.node.WorkloadDriver.FlushCompleted;
import io.crashpoint.simulator.node.WorkloadDriver.LocalSnapshotAhead;
import io.crashpoint.simulator.node.WorkloadDriver.Observation;
import io.crashpoint.simulator.node.WorkloadDriver.Operation;
import io.crashpoint.simulator.node.WorkloadDriver.RestoreStarted;
import io.crashpoint.simulator.node.WorkloadDriver.StateReached;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares each node's workload state with a replay: one more instance of that state, on a disk
 * without faults, which applies each committed command once and never restores a snapshot. Like a
 * real replica, it has its own classes, identity hash codes and orders of hashed collections.
 *
 * <p>A state that is durable by itself must also recover what it has flushed, because the log may
 * no longer hold those commands.
 */
public final class ReplayCheck implements IncarnationHost, ReplicaHost {
  private final RunContext context;

  private final Cluster cluster;
  private final TraceValidator validator;
  private final RunContext replayContext;
  private final Incarnation replayProcess;
  private final Replica replay;
  private final ReplayHistory history = new ReplayHistory();
  private final Map<Long, Long> flushedIndexesByDiskId = new HashMap<>();
  private long replayedIndex;
  private int pendingOperationCount = 1;
  private @Nullable FailureCause replayFailure;

  /** Starts to check the nodes of {@code group}, whose target must have a workload. */
  public ReplayCheck(RunContext context, ConsensusGroup group) {
    this.context = context;
    validator = group.getValidator();

    cluster = group.getCluster();
    replayContext =
        context.withNewQueue().withDeployment(context.target().getSaltedCopy(), context.scenario());
    replayProcess = new Incarnation(replayContext, this, 0, 0, DiskImage.EMPTY);
    replay = replayProcess.addReplica(this, Replica.ROOT_DIRECTORY);
    runInReplay(() -> replay.startWorkload(() -> pendingOperationCount--));
    // An observation is made inside a node's task, and the replay needs a task of its own.
    group.setWorkloadListener(
        (node, observation) -> {
          long diskId = node.getDiskId();
          context.queue().scheduleAfter(0, () -> handleObservation(node, diskId, observation));
        });
  }

  public void releaseResources() {
    replayProcess.endProcess();
    replayProcess.releaseResources();
  }

  /**
   * The replay has its own virtual time, so the cluster does not run meanwhile. Its timeout exceeds
   * the duration of every operation that a node has finished.
   */
  private void runInReplay(Runnable submission) {
    BooleanSupplier isFinished = () -> pendingOperationCount == 0 || replayFailure != null;
    long timeoutMicros = context.queue().getNowMicros() + replayContext.getLivenessBoundMicros();
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(replayContext.target().getClassLoader());
    try {
      Sandbox.getCurrent()
          .getRunState()
          .callWithHashSalt(
              () -> {
                // An idle executor starts its task at once.
                submission.run();
                return replayContext.queue().runUntil(isFinished, timeoutMicros);
              });
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  private void handleObservation(ClusterNode node, long diskId, Observation observation) {
    if (observation instanceof StateReached state) {
      checkState(node, state, flushedIndexesByDiskId.getOrDefault(diskId, 0L));
    } else if (observation instanceof FlushCompleted flush) {
      flushedIndexesByDiskId.put(diskId, flush.index());
    } else if (observation instanceof RestoreStarted) {
      flushedIndexesByDiskId.remove(diskId);
    } else if (observation instanceof LocalSnapshotAhead snapshot) {
      reportLostFlush(node, snapshot.appliedIndex(), snapshot.snapshotIndex());
    } else if (observation instanceof CommandGiven given && given.index() > replayedIndex) {
      replayedIndex = given.index();
      pendingOperationCount++;
      runInReplay(
          () ->
              replay.applyToWorkload(
                  given.index(), given.command(), () -> pendingOperationCount--));
    }
  }

  private void checkState(ClusterNode node, StateReached observation, long flushedIndex) {
    // A workload does not claim to detect damage to synced data, and a snapshot spreads it.
    if (cluster.isAnyNodeCorrupted()) {
      return;
    }
    if (isDigestPending(observation)) {
      runInReplay(() -> {});
    }
    validator.recordPrecondition(Precondition.WORKLOAD_REPLAY);
    String problem = describeProblem(observation);
    if (isDigestPending(observation)) {
      String stall = "the replay of the committed commands did not finish an operation";
      node.failIncarnation(
          Event.FailureKind.STALLED, incarnation -> new FailureCause(stall, stall));
    } else if (problem != null) {
      String site = "after " + ValueType.formatName(observation.operation());
      reportDivergence(node, new FailureCause(site + ", " + problem, "workload state " + site));
    } else if (observation.operation() == Operation.OPEN
        && observation.appliedIndex() < flushedIndex) {
      reportLostFlush(node, observation.appliedIndex(), flushedIndex);
    }
  }

  private static void reportLostFlush(ClusterNode node, long appliedIndex, long flushedIndex) {
    String reason =
        "after open, the applied index is %s, but the library may compact its log through the flushed index %s"
            .formatted(appliedIndex, flushedIndex);
    reportDivergence(node, new FailureCause(reason, "workload state behind its flush"));
  }

  private static void reportDivergence(ClusterNode node, FailureCause cause) {
    node.start();
    node.failIncarnation(Event.FailureKind.DIVERGED, incarnation -> cause);
  }

  private boolean isDigestPending(StateReached observation) {
    return pendingOperationCount > 0 && replayFailure == null && !history.hasReached(observation);
  }

  private @Nullable String describeProblem(StateReached observation) {
    return replayFailure == null
        ? history.describeDifference(observation)
        : "the replay of the committed commands failed: " + replayFailure.reason();
  }

  @Override
  public void observeWorkload(Observation observation) {
    if (observation instanceof StateReached state) {
      history.addState(state);
    }
  }

  @Override
  public void recordEvent(Event event) {}

  @Override
  public void handleFailure(Event.FailureKind kind, FailureCause cause) {
    replayProcess.endProcess();
    replayFailure = cause;
  }
}
