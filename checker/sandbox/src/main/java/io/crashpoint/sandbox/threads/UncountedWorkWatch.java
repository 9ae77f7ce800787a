package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.SandboxThread;
import java.time.Duration;

/**
 * Watches a simulation from another thread for work that no budget counts: a loop in the JDK or a
 * dependency, or one of large copies. CPU time depends on the machine, so it can only give an
 * error.
 */
public final class UncountedWorkWatch {
  private final Duration cpuTimeout;
  private long lastMark = -1;
  private long threadId;
  private long markCpuNanos;

  public UncountedWorkWatch(Duration cpuTimeout) {
    this.cpuTimeout = cpuTimeout;
  }

  /** Returns whether one task has used the timeout without an event, since an earlier call. */
  public boolean isOverdue(Thread simulationThread) {
    Thread executing = SimulationThreads.findExecutingThread(simulationThread);
    long mark = simulationThread instanceof SandboxThread thread ? thread.getActivityMark() : -1;
    if (executing == null || mark < 0) {
      return false;
    }
    long cpuNanos = SimulationThreads.readCpuNanos(executing);
    if (mark != lastMark || executing.getId() != threadId) {
      lastMark = mark;
      threadId = executing.getId();
      markCpuNanos = cpuNanos;
    }
    return markCpuNanos >= 0 && cpuNanos - markCpuNanos >= cpuTimeout.toNanos();
  }
}
