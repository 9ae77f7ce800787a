package io.crashpoint.sandbox.time;

/** A node whose monotonic clock advances across each sync, even if virtual time does not. */
public interface SyncCounter {
  /**
   * Returns the number of syncs that have not suspended their caller. Each adds 1 ns to the clock.
   */
  long getInstantSyncCount();
}
