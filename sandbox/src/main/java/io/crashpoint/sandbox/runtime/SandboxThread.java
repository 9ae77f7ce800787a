package io.crashpoint.sandbox.runtime;

import org.jspecify.annotations.Nullable;

/**
 * A daemon thread that finds its {@link Sandbox} in a field, which is faster than a ThreadLocal.
 */
public final class SandboxThread extends Thread {
  @Nullable Sandbox sandbox;

  public SandboxThread(Runnable task, String name) {
    super(null, task, name, 0, false);
    setDaemon(true);
  }
}
