package io.crashpoint.sandbox.threads;

import java.util.Collection;

/** Decides where the threads of one node are preempted. */
public interface PreemptionPolicy {
  long NO_SWITCH = -1;

  /** Notes that {@code thread} uses {@code object}; returns whether threads take turns with it. */
  boolean noteAccess(ScheduledThread thread, Object object, String site);

  /**
   * Returns the microseconds for which {@code thread} stops at a point, or {@link #NO_SWITCH}.
   *
   * @param site the point's method and line
   * @param methodHash a hash of its class and method
   * @param isContended whether the point precedes the use of an object that threads share
   */
  long chooseDelay(
      ScheduledThread thread,
      Collection<ScheduledThread> runnableThreads,
      String site,
      int methodHash,
      boolean isContended);
}
