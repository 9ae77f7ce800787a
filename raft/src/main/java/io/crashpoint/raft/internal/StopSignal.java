package io.crashpoint.raft.internal;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Stops all of a node's executors at once, from whichever thread sees the first failure. */
public final class StopSignal {
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final Consumer<Exception> failureHandler;

  public StopSignal(Consumer<Exception> failureHandler) {
    this.failureHandler = failureHandler;
  }

  public boolean isStopped() {
    return stopped.get();
  }

  /** Sets the signal; returns false if it was set already. */
  public boolean requestStop() {
    return stopped.compareAndSet(false, true);
  }

  /** Sets the signal and, if it was not set, passes {@code cause} to the failure handler. */
  public void reportFailure(Exception cause) {
    if (requestStop()) {
      failureHandler.accept(cause);
    }
  }
}
