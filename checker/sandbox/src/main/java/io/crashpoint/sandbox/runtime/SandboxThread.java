package io.crashpoint.sandbox.runtime;

import org.jspecify.annotations.Nullable;

/**
 * A daemon thread that finds its {@link Sandbox} in a field, which is faster than a ThreadLocal.
 */
public final class SandboxThread extends Thread {
  /** Holds the deepest recursion that {@link Sandbox#chargeEvent} allows, with its JDK frames. */
  private static final long STACK_BYTES = 4 << 20;

  @Nullable Sandbox sandbox;

  public SandboxThread(Runnable task, String name) {
    super(null, task, name, STACK_BYTES, false);
    setDaemon(true);
  }
}
