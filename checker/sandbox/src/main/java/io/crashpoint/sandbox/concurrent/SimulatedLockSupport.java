package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.threads.ScheduledThread;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.sandbox.time.ClockCalls;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Replaces {@link LockSupport}, on which all of {@code java.util.concurrent} blocks. */
public final class SimulatedLockSupport {
  private SimulatedLockSupport() {}

  public static void park() {
    parkNanos(ThreadScheduler.NO_TIMEOUT);
  }

  public static void park(@Nullable Object blocker) {
    parkNanos(blocker, ThreadScheduler.NO_TIMEOUT);
  }

  public static void parkNanos(long timeoutNanos) {
    if (timeoutNanos > 0) {
      getCurrentThread().park(timeoutNanos);
    }
  }

  public static void parkNanos(@Nullable Object blocker, long timeoutNanos) {
    setCurrentBlocker(blocker);
    parkNanos(timeoutNanos);
    setCurrentBlocker(null);
  }

  public static void parkUntil(long deadlineMillis) {
    parkUntil(null, deadlineMillis);
  }

  public static void parkUntil(@Nullable Object blocker, long deadlineMillis) {
    parkNanos(
        blocker, TimeUnit.MILLISECONDS.toNanos(deadlineMillis - ClockCalls.currentTimeMillis()));
  }

  public static void unpark(@Nullable SimulatedThread thread) {
    if (thread != null && thread.scheduled != null) {
      thread.scheduled.unpark();
    }
  }

  public static void setCurrentBlocker(@Nullable Object blocker) {
    getCurrentThread().setBlocker(blocker);
  }

  public static @Nullable Object getBlocker(SimulatedThread thread) {
    return thread.scheduled == null ? null : thread.scheduled.getBlocker();
  }

  /** Called by {@code ReentrantReadWriteLock}. */
  public static long getThreadId(SimulatedThread thread) {
    return thread.scheduled == null ? 0 : thread.scheduled.getId();
  }

  private static ScheduledThread getCurrentThread() {
    return ThreadScheduler.requireCurrent("a wait for a lock, queue or future").getCurrentThread();
  }
}
