package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.threads.ThreadScheduler;
import org.jspecify.annotations.Nullable;

/** Replaces {@link ThreadGroup}. A group has a name and a parent, and does not list its threads. */
public class SimulatedThreadGroup implements SimulatedThread.UncaughtExceptionHandler {
  static final SimulatedThreadGroup MAIN = new SimulatedThreadGroup(null, "main");
  static final SimulatedThreadGroup VIRTUAL = new SimulatedThreadGroup(MAIN, "VirtualThreads");

  private final @Nullable SimulatedThreadGroup parent;
  private final String name;

  public SimulatedThreadGroup(String name) {
    this(SimulatedThread.currentThread().getThreadGroup(), name);
  }

  public SimulatedThreadGroup(@Nullable SimulatedThreadGroup parent, String name) {
    this.parent = parent;
    this.name = name;
  }

  public final String getName() {
    return name;
  }

  public final @Nullable SimulatedThreadGroup getParent() {
    return parent;
  }

  public final int getMaxPriority() {
    return Thread.MAX_PRIORITY;
  }

  public final void setDaemon(boolean daemon) {}

  @Override
  public void uncaughtException(SimulatedThread thread, Throwable exception) {
    SimulatedThread.UncaughtExceptionHandler handler =
        parent == null ? SimulatedThread.getDefaultUncaughtExceptionHandler() : parent;
    if (handler != null) {
      handler.uncaughtException(thread, exception);
    } else {
      ThreadScheduler.requireCurrent("an uncaught exception")
          .getHost()
          .reportUncaughtException(thread.getName(), exception);
    }
  }

  @Override
  public String toString() {
    return "ThreadGroup[" + name + "]";
  }
}
