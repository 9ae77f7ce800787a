package io.crashpoint.sandbox.threads;

import java.util.Collection;

/** Decides where the threads of one node are preempted. */
public interface PreemptionPolicy {
  long NO_SWITCH = -1;

  /** The point at which a thread that holds a monitor enters another; its object is a pair. */
  int NESTED_LOCK_POINT_HASH = hashPoint("a nested monitor", "");

  /** The classes of a monitor that a thread holds, and of the one that it enters next. */
  record LockPair(Class<?> held, Class<?> entered) {
    public LockPair reverseOrder() {
      return new LockPair(entered, held);
    }
  }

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
