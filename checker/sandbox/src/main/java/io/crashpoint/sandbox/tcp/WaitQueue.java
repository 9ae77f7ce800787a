package io.crashpoint.sandbox.tcp;

import io.crashpoint.sandbox.threads.ScheduledThread;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.sandbox.threads.WaitKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The simulated threads that are blocked on one socket or selector. */
public final class WaitQueue {
  private final List<ScheduledThread> threads = new ArrayList<>(2);

  /**
   * Blocks until {@code condition} holds. Returns false after {@code timeoutMillis}, where 0 is no
   * timeout, or after an interrupt if the wait is {@code interruptible}.
   */
  public boolean waitUntil(BooleanSupplier condition, long timeoutMillis, boolean interruptible) {
    ThreadScheduler scheduler = ThreadScheduler.requireCurrent("a wait for a socket");
    ScheduledThread thread = scheduler.getCurrentThread();
    long startNanos = scheduler.getHost().getClockNanos();
    while (!condition.getAsBoolean()) {
      long remainingNanos =
          timeoutMillis == 0
              ? ThreadScheduler.NO_TIMEOUT
              : TimeUnit.MILLISECONDS.toNanos(timeoutMillis)
                  - (scheduler.getHost().getClockNanos() - startNanos);
      if (remainingNanos <= 0 || (interruptible && thread.isInterrupted())) {
        return false;
      }
      threads.add(thread);
      scheduler.blockThread(
          interruptible ? WaitKind.INTERRUPTIBLE : WaitKind.SOCKET, remainingNanos);
      threads.remove(thread);
    }
    return true;
  }

  boolean isEmpty() {
    return threads.isEmpty();
  }

  /** Never suspends the caller, which may hold a real monitor of the JDK's channel classes. */
  public void wakeAll() {
    threads.forEach(ScheduledThread::endSocketWait);
  }
}
