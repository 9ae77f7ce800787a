package io.crashpoint.raft.internal;

/** Measures for how long the pending work of one resource has made no progress. */
final class StallTimer {
  private static final long IDLE = -1;

  private long lastProgressCount = IDLE;
  private long startMillis;

  /**
   * Returns the time since the first of the consecutive calls with {@code workPending} and this
   * {@code progressCount}, which is never negative. The calls may be far apart.
   */
  long measureStall(long timeMillis, boolean workPending, long progressCount) {
    if (!workPending || progressCount != lastProgressCount) {
      lastProgressCount = workPending ? progressCount : IDLE;
      startMillis = timeMillis;
    }
    return timeMillis - startMillis;
  }
}
