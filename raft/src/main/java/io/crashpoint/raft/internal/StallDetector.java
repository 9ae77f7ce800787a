package io.crashpoint.raft.internal;

/** Detects that pending work makes no progress. */
public final class StallDetector {
  private final long timeoutMillis;
  private long lastProgressCount = -1;
  private long deadlineMillis;

  public StallDetector(long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
  }

  /**
   * Returns true once in each timeout during which {@code workPending} held and {@code
   * progressCount}, which is never negative, did not change.
   */
  public boolean pollStall(long timeMillis, boolean workPending, long progressCount) {
    boolean blocked = workPending && progressCount == lastProgressCount;
    if (blocked && timeMillis < deadlineMillis) {
      return false;
    }
    lastProgressCount = progressCount;
    deadlineMillis = timeMillis + timeoutMillis;
    return blocked;
  }
}
