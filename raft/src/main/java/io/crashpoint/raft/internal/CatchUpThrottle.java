package io.crashpoint.raft.internal;

import java.util.function.LongSupplier;

/** Paces a leader's proposals by the progress of one peer for which it keeps too many entries. */
public final class CatchUpThrottle {
  /** Covers the syncs of an install, during which a peer reports no progress. */
  private static final int STALL_ELECTION_TIMEOUTS = 10;

  private final LongSupplier clockMillis;
  private final long stallTimeoutMillis;
  private long stallDeadlineMillis;
  private long creditBytes;

  /** Creates a throttle that is stalled until the first progress. */
  public CatchUpThrottle(LongSupplier clockMillis, int electionTimeoutMillis) {
    this.clockMillis = clockMillis;
    stallTimeoutMillis = (long) STALL_ELECTION_TIMEOUTS * electionTimeoutMillis;
    stallDeadlineMillis = clockMillis.getAsLong();
  }

  /** Admits {@code earnedBytes} more. Unused credit expires, and a debt does not. */
  public void recordProgress(long earnedBytes) {
    stallDeadlineMillis = clockMillis.getAsLong() + stallTimeoutMillis;
    creditBytes = Math.min(creditBytes, 0) + earnedBytes;
  }

  public boolean isStalled() {
    return clockMillis.getAsLong() >= stallDeadlineMillis;
  }

  public boolean hasCredit() {
    return creditBytes > 0;
  }

  public void chargeBytes(long byteCount) {
    creditBytes -= byteCount;
  }
}
