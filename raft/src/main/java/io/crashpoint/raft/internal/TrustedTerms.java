package io.crashpoint.raft.internal;

/**
 * The terms that follow a trusted start. A trusted old copy forks the history, and the later branch
 * must have the higher terms. Nothing on the copy records an earlier fork, so the wall clock orders
 * them.
 */
public final class TrustedTerms {
  /** The least increment of a trusted election; about one second of {@link #computeMinTerm}. */
  public static final int MIN_INCREMENT = 1 << 20;

  /** In November 2023. Terms stay below 2^53, which JSON readers hold exactly, for 34 years. */
  private static final long EPOCH_MILLIS = 1_700_000_000_000L;

  private static final long TERMS_PER_MILLISECOND = 1 << 10;
  private static final long PERIOD_MILLIS = 1 << 19;

  private TrustedTerms() {}

  /**
   * Returns a term that grows with {@code wallClockMillis}. Its lower 32 bits are below 2^29,
   * because a member of release 0.3.0 stores them as the upper half of its stamp version.
   */
  public static long computeMinTerm(long wallClockMillis) {
    long millis = Math.max(0, wallClockMillis - EPOCH_MILLIS);
    return ((millis / PERIOD_MILLIS) << Integer.SIZE)
        + (millis % PERIOD_MILLIS) * TERMS_PER_MILLISECOND;
  }

  /** Returns whether a trusted start lies between {@code earlierTerm} and {@code laterTerm}. */
  public static boolean isForkBetween(long earlierTerm, long laterTerm) {
    return laterTerm - earlierTerm >= MIN_INCREMENT;
  }
}
