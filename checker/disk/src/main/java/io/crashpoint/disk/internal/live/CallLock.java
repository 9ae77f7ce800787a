package io.crashpoint.disk.internal.live;

import java.util.function.BooleanSupplier;

/** A first-come lock that a simulated thread holds while it is suspended inside a storage call. */
public final class CallLock {
  private long requestCount;
  private long releaseCount;

  /** {@code yieldThread} lets other threads run, or returns false if the caller cannot wait. */
  void acquireLock(BooleanSupplier yieldThread) {
    long ticket = requestCount++;
    while (releaseCount < ticket) {
      if (!yieldThread.getAsBoolean()) {
        return;
      }
    }
  }

  public void releaseLock() {
    releaseCount++;
  }
}
