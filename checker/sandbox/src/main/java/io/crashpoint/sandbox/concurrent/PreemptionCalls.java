package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.threads.ThreadScheduler;
import org.jspecify.annotations.Nullable;

/** The points of a library at which its running thread may be preempted. */
public final class PreemptionCalls {
  private PreemptionCalls() {}

  /** Turns off the points of the running thread until the matching {@link #enablePreemption}. */
  public static void disablePreemption() {
    changeNonPreemptibleDepth(1);
  }

  public static void enablePreemption() {
    changeNonPreemptibleDepth(-1);
  }

  private static void changeNonPreemptibleDepth(int difference) {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.changeNonPreemptibleDepth(difference);
    }
  }

  /** Precedes an operation that can observe another thread. It never preempts. */
  public static void notePoll() {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.notePoll();
    }
  }

  /** Precedes an operation on a lock, a queue, an atomic variable or a file. */
  public static void offerSwitch(String site, int pointHash) {
    offerSwitch(null, site, pointHash);
  }

  /** Precedes a use of the mutable {@code object}, which is not safe for concurrent use. */
  public static void offerSwitch(@Nullable Object object, String site, int pointHash) {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.offerSwitch(object, site, pointHash);
    }
  }

  /** Precedes the monitor of {@code object}, after that monitor's own point. */
  public static void offerNestedSwitch(@Nullable Object object, String site) {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null && object != null) {
      scheduler.getMonitors().offerNestedSwitch(object, site);
    }
  }
}
