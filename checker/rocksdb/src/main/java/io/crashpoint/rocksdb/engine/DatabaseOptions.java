package io.crashpoint.rocksdb.engine;

/** The options of a database that change its results or its durability. */
public record DatabaseOptions(
    Access access,
    boolean createIfMissing,
    boolean createMissingFamilies,
    boolean errorIfExists,
    boolean atomicFlush,
    boolean manualWalFlush,
    boolean avoidFlushDuringRecovery,
    boolean avoidFlushDuringShutdown,
    boolean absoluteConsistency,
    boolean fileChecksums,
    RowCache rowCache) {
  /** The way in which a database is opened. */
  public enum Access {
    READ_ONLY,
    READ_WRITE
  }

  /** Whether there is a row cache, and what the release does with a range deletion beside it. */
  public enum RowCache {
    NONE,
    ACCEPTS_RANGE_DELETIONS,
    REFUSES_RANGE_DELETIONS
  }

  boolean isReadOnly() {
    return access == Access.READ_ONLY;
  }
}
