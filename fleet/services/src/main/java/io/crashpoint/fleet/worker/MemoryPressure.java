package io.crashpoint.fleet.worker;

/**
 * Decides when an executor releases memory. Its heap needs a full collection for that, so the next
 * one is due only after half of the remaining room has been used.
 */
final class MemoryPressure {
  /** Below this share of the limit, no release is due. */
  private static final int RELEASE_PERCENT = 75;

  private final long limitBytes;

  /** The lowest use since the last collection. */
  private long lowestBytes;

  MemoryPressure(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean isHigh(long usedBytes) {
    return usedBytes > limitBytes * RELEASE_PERCENT / 100;
  }

  /** Records {@code usedBytes}, and returns whether a collection is due. */
  boolean recordUse(long usedBytes) {
    lowestBytes = Math.min(lowestBytes, usedBytes);
    boolean isDue = isHigh(usedBytes) && usedBytes > (lowestBytes + limitBytes) / 2;
    if (isDue) {
      lowestBytes = usedBytes;
    }
    return isDue;
  }
}
