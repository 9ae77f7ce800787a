package io.crashpoint.sandbox.threads;

import java.util.Collection;

/** Decides where the threads of one node are preempted. */
public interface PreemptionPolicy {
  long NO_SWITCH = -1;

  /**
   * Returns the hash of the points of {@code methodName} that precede {@code operation}. It has no
   * line number, so an edit of the method leaves it.
   */
  static int hashPoint(String methodName, String operation) {
    return methodName.hashCode() << Byte.SIZE | (operation.hashCode() & 0xff);
  }

  /** Returns the part of {@code pointHash} that all points of its method share. */
  static int getMethodHash(int pointHash) {
    return pointHash >> Byte.SIZE;
  }

  /** Notes that {@code thread} uses {@code object}; returns whether threads take turns with it. */
  boolean noteAccess(ScheduledThread thread, Object object, String site);

  /**
   * Returns the microseconds for which {@code thread} stops at a point, or {@link #NO_SWITCH}.
   *
   * @param site the point's method and line
   * @param pointHash see {@link #hashPoint}
   * @param isContended whether the point precedes the use of an object that threads share
   */
  long chooseDelay(
      ScheduledThread thread,
      Collection<ScheduledThread> runnableThreads,
      String site,
      int pointHash,
      boolean isContended);
}
