package io.crashpoint.raft.internal;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs multi-step jobs on one serial executor. Each step is one executor task, so work on other
 * executors interleaves between steps, while the jobs of this queue keep their submission order.
 * After a step fails or the node stops, no further step runs.
 */
public final class TaskQueue {
  /** One unit of work, usually one storage call. */
  @FunctionalInterface
  public interface Step {
    void run() throws IOException;
  }

  /** Chooses the queue of a step, and its position there. */
  @FunctionalInterface
  public interface Scheduler {
    void scheduleStep(Step step);
  }

  private final Executor executor;
  private final StopSignal stopSignal;
  private final Deque<Step> pendingSteps = new ArrayDeque<>();
  private final Runnable stepRunner = this::runNextStep;
  private final AtomicLong queuedStepCount = new AtomicLong();
  private final AtomicLong finishedStepCount = new AtomicLong();

  public TaskQueue(Executor executor, StopSignal stopSignal) {
    this.executor = executor;
    this.stopSignal = stopSignal;
  }

  /** Queues a job behind all pending steps. Any thread may call this. */
  public void submitSteps(Step... steps) {
    synchronized (pendingSteps) {
      Collections.addAll(pendingSteps, steps);
    }
    scheduleRunners(steps.length);
  }

  /** Continues the running job: queues {@code steps} first. Only a running step may call this. */
  public void insertSteps(Step... steps) {
    synchronized (pendingSteps) {
      for (int position = steps.length - 1; position >= 0; position--) {
        pendingSteps.addFirst(steps[position]);
      }
    }
    scheduleRunners(steps.length);
  }

  /** Returns the number of steps that were ever queued, including the finished ones. */
  long getQueuedStepCount() {
    return queuedStepCount.get();
  }

  long getFinishedStepCount() {
    return finishedStepCount.get();
  }

  private void scheduleRunners(int stepCount) {
    queuedStepCount.addAndGet(stepCount);
    for (int count = 0; count < stepCount && !stopSignal.isStopped(); count++) {
      executor.execute(stepRunner);
    }
  }

  private void runNextStep() {
    if (stopSignal.isStopped()) {
      return;
    }
    Step step;
    synchronized (pendingSteps) {
      step = pendingSteps.removeFirst();
    }
    try {
      step.run();
      finishedStepCount.incrementAndGet();
    } catch (IOException | RuntimeException e) {
      stopSignal.reportFailure(e);
    } catch (
        Error e) { // An executor may swallow it, and the next step would then report this one as
      // durable.
      stopSignal.reportFailure(new ExecutionException(e));
      throw e;
    }
  }
}
