package io.crashpoint.sandbox.threads;

import java.util.List;

/** A waiting thread, with the target's frames of its stack, innermost first. */
public record BlockedThread(String name, List<StackTraceElement> frames) {
  /**
   * Returns the waiting threads of {@code scheduler}; none while its node is paused. No thread may
   * be running.
   */
  public static List<BlockedThread> captureWaitingThreads(ThreadScheduler scheduler) {
    return scheduler.deadlocks.listWaitingThreads();
  }
}
