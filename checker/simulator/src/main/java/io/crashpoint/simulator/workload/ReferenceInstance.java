package io.crashpoint.simulator.workload;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.simulator.application.Bytes;
import io.crashpoint.simulator.application.Observation;
import io.crashpoint.simulator.application.WorkloadDriver;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.IncarnationHost;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.node.ReplicaHost;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One more instance of a workload's state, on a disk without faults, which never restores a
 * snapshot. Like a real replica, it has its own classes, identity hash codes and orders of hashed
 * collections. It has its own virtual time, so the cluster does not run during its operations.
 */
final class ReferenceInstance implements IncarnationHost, ReplicaHost {
  private final RunContext context;
  private final RunContext ownContext;
  private final Consumer<Observation.StateReached> stateListener;
  private final Incarnation process;
  private final Replica replica;
  private long givenIndex;
  private int pendingOperationCount;
  private @Nullable FailureCause failure;
  private @Nullable Bytes queryResult;

  /** Opens an empty state. No task may be running, here and in every other method. */
  ReferenceInstance(RunContext context, Consumer<Observation.StateReached> stateListener) {
    this.context = context;
    this.stateListener = stateListener;
    ownContext =
        context.withNewQueue().withDeployment(context.target().getSaltedCopy(), context.scenario());
    process = new Incarnation(ownContext, this, 0, 0, DiskImage.EMPTY);
    replica = process.addReplica(this);
    pendingOperationCount++;
    runOperations(() -> replica.startWorkload(() -> pendingOperationCount--));
  }

  /** Returns the index of the last command that the state was given, or 0. */
  long getGivenIndex() {
    return givenIndex;
  }

  void applyCommand(Observation.CommandGiven given) {
    givenIndex = given.index();
    callDriver(
        driver -> driver.applyCommand(given.index(), given.callId(), given.command().toArray()));
  }

  /** Returns the result of {@code query}, or null if the instance failed or did not finish. */
  @Nullable Bytes executeQuery(Bytes query) {
    queryResult = null;
    callDriver(driver -> driver.executeQuery(0, query, 0));
    return isIdle() ? queryResult : null;
  }

  /** Returns whether every operation has finished. */
  boolean isIdle() {
    return pendingOperationCount == 0;
  }

  /** Gives the unfinished operations another timeout. */
  void resumeOperations() {
    runOperations(() -> {});
  }

  @Nullable FailureCause getFailure() {
    return failure;
  }

  void releaseResources() {
    process.endProcess();
    process.releaseResources();
  }

  private void callDriver(Consumer<WorkloadDriver> call) {
    pendingOperationCount++;
    runOperations(
        () -> replica.submitWorkloadCall(call.andThen(driver -> pendingOperationCount--)));
  }

  /** The timeout exceeds the duration of every operation that a node has finished. */
  private void runOperations(Runnable submission) {
    long timeoutMicros = context.queue().getNowMicros() + ownContext.getLivenessBoundMicros();
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(ownContext.target().getClassLoader());
    try {
      Sandbox.getCurrent()
          .getRunState()
          .callWithHashSalt(
              () -> {
                // An idle executor starts its task at once.
                submission.run();
                return ownContext
                    .queue()
                    .runUntil(() -> isIdle() || failure != null, timeoutMicros);
              });
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  @Override
  public void observeWorkload(Observation observation) {
    if (observation instanceof Observation.StateReached state) {
      stateListener.accept(state);
    } else if (observation instanceof Observation.QueryAnswered answer) {
      queryResult = answer.result();
    }
  }

  @Override
  public void recordEvent(Event event) {}

  @Override
  public void handleFailure(Event.FailureKind kind, FailureCause cause) {
    process.endProcess();
    failure = cause;
  }
}
