package io.crashpoint.sandbox.runtime;

import org.jspecify.annotations.Nullable;

/**
 * A daemon thread that finds its {@link Sandbox} in a field, which is faster than a ThreadLocal.
 */
public final class SandboxThread extends Thread {
  /** The stack size of a real thread that asks for none. */
  public static final long DEFAULT_STACK_BYTES = 1 << 20;

  /**
   * Rewriting enlarges frames. With this factor, the default stack also holds the deepest recursion
   * that {@link Sandbox#chargeEvent} allows, with its JDK frames.
   */
  private static final int STACK_FACTOR = 4;

  @Nullable Sandbox sandbox;

  public SandboxThread(Runnable task, String name) {
    this(task, name, DEFAULT_STACK_BYTES);
  }

  /** The thread holds any recursion that a real one with {@code stackBytes} does. */
  public SandboxThread(Runnable task, String name, long stackBytes) {
    super(null, task, name, STACK_FACTOR * stackBytes, false);
    setDaemon(true);
  }

  /** Returns the {@link Sandbox#getActivityMark} of this thread, or -1 if it runs no task. */
  public long getActivityMark() {
    Sandbox current = sandbox;
    return current == null ? -1 : current.getActivityMark();
  }
}
