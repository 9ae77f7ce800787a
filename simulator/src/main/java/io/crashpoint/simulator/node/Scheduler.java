package io.crashpoint.simulator.node;

import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.target.TaskExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Decides when the tasks of one incarnation run, and accounts for the virtual time they take. */
public final class Scheduler {
  /** The process whose tasks are scheduled. */
  interface TaskRunner {
    boolean isAlive();

    /** Runs {@code task}, and handles whatever it throws. */
    void runTask(Runnable task);

    /** Called at the start of a task that a timer started. */
    void onTimer();
  }

  /** A background executor's longest start delay is the disk latency, halved 0 to 5 times. */
  private static final int SPEED_CLASS_COUNT = 6;

  private final EventQueue queue;
  private final NodeClock clock;
  private final RandomStream timing;
  private final long diskLatencyMicros;
  private final TaskRunner runner;
  private final SimulatedExecutor protocolExecutor;
  private final List<SimulatedExecutor> backgroundExecutors = new ArrayList<>();
  private SimulatedExecutor currentExecutor;
  private long taskElapsedMicros;

  Scheduler(
      EventQueue queue,
      NodeClock clock,
      RandomStream timing,
      long diskLatencyMicros,
      TaskRunner runner) {
    this.queue = queue;
    this.clock = clock;
    this.timing = timing;
    this.diskLatencyMicros = diskLatencyMicros;
    this.runner = runner;
    protocolExecutor = new SimulatedExecutor(this, queue, () -> 1);
    currentExecutor = protocolExecutor;
  }

  SimulatedExecutor getProtocolExecutor() {
    return protocolExecutor;
  }

  /** Creates an executor each of whose tasks also waits for {@code stallMicros}. */
  TaskExecutor createBackgroundExecutor(LongSupplier stallMicros) {
    // Executors differ in speed, so that over many seeds each of them falls behind the others.
    long maximumDelay = diskLatencyMicros >> timing.nextInt(SPEED_CLASS_COUNT);
    SimulatedExecutor executor =
        new SimulatedExecutor(
            this, queue, () -> 1 + timing.nextLong(maximumDelay + 1) + stallMicros.getAsLong());
    backgroundExecutors.add(executor);
    return executor;
  }

  /** Runs {@code task} of {@code executor}, and returns the time at which it ends. */
  long runTask(SimulatedExecutor executor, Runnable task) {
    if (!runner.isAlive()) {
      return 0;
    }
    currentExecutor = executor;
    runner.runTask(task);
    long endMicros = getTaskTimeMicros();
    taskElapsedMicros = 0;
    return endMicros;
  }

  /** Submits {@code task} to {@code executor} after {@code delayMillis} on the node's clock. */
  void startTimer(SimulatedExecutor executor, Runnable task, long delayMillis) {
    Runnable timerTask =
        () -> {
          runner.onTimer();
          task.run();
        };
    queue.scheduleAt(
        getTaskTimeMicros() + clock.convertDelay(delayMillis),
        () -> executor.submitFromOutside(timerTask));
  }

  public boolean isAlive() {
    return runner.isAlive();
  }

  /** Returns virtual time plus the time that the running task has spent in storage calls. */
  public long getTaskTimeMicros() {
    return queue.getNowMicros() + taskElapsedMicros;
  }

  /** Makes the running task take {@code delayMicros} longer. */
  public void delayTask(long delayMicros) {
    taskElapsedMicros += delayMicros;
  }

  /** Delays the running task by the latency of one sync. */
  void addSyncLatency() {
    delayTask(timing.nextLong(diskLatencyMicros + 1));
  }

  public boolean hasBackgroundExecutors() {
    return !backgroundExecutors.isEmpty();
  }

  /** Blocks background executor {@code number}, counted from 1, or all of them for 0. */
  public void stallExecutors(long number, long untilMicros) {
    for (int index = 0; index < backgroundExecutors.size(); index++) {
      if (number == 0 || (number - 1) % backgroundExecutors.size() == index) {
        backgroundExecutors.get(index).blockUntil(untilMicros);
      }
    }
  }

  /** Blocks every executor. */
  public void pauseUntil(long untilMicros) {
    protocolExecutor.blockUntil(untilMicros);
    stallExecutors(0, untilMicros);
  }

  /** Stores the hash of the running task's storage call; returns its executor's previous one. */
  public long exchangeLastCallHash(long callHash) {
    return currentExecutor.exchangeLastCallHash(callHash);
  }
}
