package io.crashpoint.simulator.network;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.run.WorkBudget;

/**
 * Compares the snapshot chunks of one node with the bytes that it reads from its disk. A payload is
 * opaque, and {@code snapshot.chunk_bytes} is only an upper bound on its size.
 */
public final class ChunkMeter {
  /** What is known about the size of one chunk. */
  public enum Result {
    /**
     * The reads cover the estimated size of this chunk and of all earlier ones with this result.
     */
    COVERED,
    /**
     * The sender's reads, or else the payload, show that the chunk is smaller than its estimate.
     */
    OVERESTIMATED,
    /** The sender read nothing for this chunk, which may be large. */
    UNKNOWN
  }

  /** The work budget lets a transfer complete whose chunks it overestimates by this factor. */
  private static final int TOLERATED_SIZE_RATIO = 16;

  private final RunContext context;

  /** The bytes that were read and not sent. One chunk may make it negative. */
  private long unsentBytes;

  public ChunkMeter(RunContext context) {
    this.context = context;
  }

  /** Returns the size that the settings allow for a chunk. */
  static long estimateChunkBytes(RunContext context) {
    long stateBytes =
        Math.max(context.getSetting(ClusterSettings.SNAPSHOT_BYTES), context.getValueBytes());
    return Math.min(context.startedSteps().getSmallestChunkBytes(), stateBytes);
  }

  /** Counts a chunk whose sender has read {@code readBytes} since its previous one. */
  public Result measureChunk(long readBytes, Object payload) {
    // A sender reads at most one state ahead, so further bytes had another purpose.
    long stateBytes = context.getSetting(ClusterSettings.SNAPSHOT_BYTES) + context.getValueBytes();
    unsentBytes = Math.min(unsentBytes + readBytes, stateBytes);
    if (unsentBytes > 0) {
      unsentBytes -= estimateChunkBytes(context);
      return Result.COVERED;
    }
    return readBytes > 0 || isSmallPayload(payload) ? Result.OVERESTIMATED : Result.UNKNOWN;
  }

  private boolean isSmallPayload(Object payload) {
    long maxBytes = getMaxSmallChunkBytes();
    return maxBytes > 0 && PayloadSize.isAtMost(payload, maxBytes);
  }

  /** Returns the size up to which a chunk is overestimated; 0 if no discount would be granted. */
  public long getMaxSmallChunkBytes() {
    long estimatedBytes = estimateChunkBytes(context);
    return estimatedBytes > WorkBudget.MAX_DISCOUNTED_CHUNK_BYTES
        ? estimatedBytes / TOLERATED_SIZE_RATIO
        : 0;
  }
}
