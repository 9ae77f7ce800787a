package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.threads.BlockedThread;
import io.crashpoint.sandbox.threads.ScheduledThread;
import io.crashpoint.sandbox.threads.ThreadHost;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.WorkBudget;
import java.util.List;

/** Runs the threads of one incarnation on the run's event queue and the node's clock. */
final class NodeThreads implements ThreadHost {
  private final EventQueue queue;
  private final NodeClock clock;
  private final Scheduler scheduler;
  private final Scheduler.TaskRunner runner;

  NodeThreads(EventQueue queue, NodeClock clock, Scheduler scheduler, Scheduler.TaskRunner runner) {
    this.queue = queue;
    this.clock = clock;
    this.scheduler = scheduler;
    this.runner = runner;
  }

  @Override
  public long getNowMicros() {
    return queue.getNowMicros();
  }

  @Override
  public long getClockNanos() {
    return clock.getTimeNanos(queue.getNowMicros()) + scheduler.getInstantSyncCount();
  }

  @Override
  public long convertNanos(long delayNanos) {
    return clock.convertNanos(delayNanos);
  }

  @Override
  public void scheduleAt(long timeMicros, Runnable action) {
    queue.scheduleAt(timeMicros, action, scheduler);
  }

  @Override
  public boolean isAlive() {
    return runner.isAlive();
  }

  @Override
  public void runInNode(Runnable action) {
    runner.runTask(action);
  }

  @Override
  public void beginSlice(ScheduledThread thread) {
    queue.addWork(WorkBudget.SLICE_WORK);
    runner.renewBudget();
  }

  @Override
  public long endSlice() {
    return scheduler.endTaskTime();
  }

  @Override
  public void noteCaughtException(Throwable exception) {
    runner.noteCaughtException(exception);
  }

  @Override
  public void reportUncaughtException(String threadName, Throwable exception) {
    runner.handleThreadException(threadName, exception);
  }

  @Override
  public void reportDeadlock(List<BlockedThread> cycle) {
    runner.runTask(() -> runner.endWithFailure(FailureClassifier.describeDeadlock(cycle)));
  }
}
