package io.crashpoint.raft.internal;

import io.crashpoint.raft.ProtocolExecutor;
import io.crashpoint.raft.RaftEnvironment;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;

/** A node's four executors, each guarded by its {@link StopSignal}. */
public final class NodeExecutors {
  private final ProtocolExecutor protocolExecutor;
  private final StopSignal stopSignal;
  private final TaskQueue logQueue;
  private final TaskQueue snapshotQueue;
  private final TaskQueue applyQueue;

  public NodeExecutors(RaftEnvironment environment, StopSignal stopSignal) {
    this.protocolExecutor = environment.protocolExecutor();
    this.stopSignal = stopSignal;
    logQueue = new TaskQueue(environment.logExecutor(), stopSignal);
    snapshotQueue = new TaskQueue(environment.snapshotExecutor(), stopSignal);
    applyQueue = new TaskQueue(environment.applyExecutor(), stopSignal);
  }

  public TaskQueue getLogQueue() {
    return logQueue;
  }

  public TaskQueue getSnapshotQueue() {
    return snapshotQueue;
  }

  public TaskQueue getApplyQueue() {
    return applyQueue;
  }

  /** Runs {@code task} on the protocol executor, unless the node has stopped by then. */
  public void runOnProtocol(Runnable task) {
    if (!stopSignal.isStopped()) {
      submitToProtocol(() -> runGuarded(task), () -> {});
    }
  }

  /**
   * Runs {@code onRejected} instead if the node has stopped and the host has shut the executor
   * down.
   */
  public void submitToProtocol(Runnable task, Runnable onRejected) {
    try {
      protocolExecutor.execute(task);
    } catch (RejectedExecutionException e) {
      if (!stopSignal.isStopped()) {
        throw e;
      }
      onRejected.run();
    }
  }

  public void scheduleOnProtocol(long delayMillis, Runnable task) {
    protocolExecutor.scheduleTask(delayMillis, () -> runGuarded(task));
  }

  /** Runs {@code task} now, or returns false if the node has stopped. An exception stops it. */
  public boolean runGuarded(Runnable task) {
    if (stopSignal.isStopped()) {
      return false;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      stopSignal.reportFailure(e);
    } catch (Error e) {
      stopSignal.reportFailure(new ExecutionException(e));
      throw e;
    }
    return true;
  }
}
