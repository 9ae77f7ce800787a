package io.crashpoint.sandbox.threads;

import java.util.List;

/** Connects a {@link ThreadScheduler} to virtual time and to its node. */
public interface ThreadHost {
  long getNowMicros();

  /** Returns the node's monotonic clock. */
  long getClockNanos();

  /** Returns the virtual microseconds in which the node's clock advances by {@code delayNanos}. */
  long convertNanos(long delayNanos);

  void scheduleAt(long timeMicros, Runnable action);

  boolean isAlive();

  /** Runs {@code action} with the sandbox set to this node. */
  void runInNode(Runnable action);

  /** Called when {@code thread} gets the processor. */
  void beginSlice(ScheduledThread thread);

  /** Called when a thread stops running; returns the earliest time at which it may continue. */
  long endSlice();

  /** Receives each exception at the start of each handler that it reaches. */
  void noteCaughtException(Throwable exception);

  /** Receives an exception that ended a thread and that no handler of the library took. */
  void reportUncaughtException(String threadName, Throwable exception);

  /** Receives the threads of a cycle, each of which waits for a lock that the next one holds. */
  void reportDeadlock(List<BlockedThread> cycle);
}
