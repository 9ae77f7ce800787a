package io.crashpoint.target;

/**
 * The largest sizes that a library claims to handle. Generated scenarios draw sizes up to them.
 *
 * @param maxCommandBytes the largest command; the library may refuse a larger one
 * @param maxSnapshotBytes the largest snapshot. A library that holds its snapshots in memory, or
 *     compresses or encrypts them, declares what fits a worker's heap many times
 * @param maxChunkBytes the largest {@link NodeSettings#snapshotChunkBytes}
 * @param maxEntryCount the most entries to propose at once, or to append without a snapshot
 * @param maxChunkCount the most chunks of one snapshot
 */
public record SizeLimits(
    int maxCommandBytes,
    long maxSnapshotBytes,
    int maxChunkBytes,
    int maxEntryCount,
    int maxChunkCount) {
  /** Keeps every size at what the configuration says. */
  public static final SizeLimits UNDECLARED = new SizeLimits(0, 0, 0, 0);

  /** Declares no limit on the number of chunks. */
  public SizeLimits(
      int maxCommandBytes, long maxSnapshotBytes, int maxChunkBytes, int maxEntryCount) {
    this(maxCommandBytes, maxSnapshotBytes, maxChunkBytes, maxEntryCount, Integer.MAX_VALUE);
  }
}
