package io.crashpoint.simulator.workload;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Halves the rate of a load for each 16 MiB by which it has grown the leader's disk. A stall under
 * load lasts thousands of election timeouts, and a store may keep every snapshot. A store that
 * deletes its old snapshots gets the full rate.
 */
public final class LoadThrottle {
  private static final long MIN_BYTES_PER_HALVING = 16 << 20;
  private static final int MIN_SNAPSHOTS_PER_HALVING = 4;
  private static final int MAX_HALVING_COUNT = 30;

  private final long bytesPerHalving;
  private long minDiskBytes = Long.MAX_VALUE;
  private final Map<Integer, Set<Long>> snapshotIndexesByReceiver = new HashMap<>();
  private long skippedCount;
  private boolean throttled;

  public LoadThrottle(long snapshotBytes) {
    bytesPerHalving = Math.max(MIN_BYTES_PER_HALVING, MIN_SNAPSHOTS_PER_HALVING * snapshotBytes);
  }

  /** Counts one interval of the load, and returns whether requests may be sent in it. */
  public boolean admitInterval(long diskBytes) {
    minDiskBytes = Math.min(minDiskBytes, diskBytes);
    long halvingCount = (diskBytes - minDiskBytes) / bytesPerHalving;
    if (++skippedCount < 1L << Math.min(halvingCount, MAX_HALVING_COUNT)) {
      throttled = true;
      return false;
    }
    skippedCount = 0;
    return true;
  }

  /** Records that the lagging node {@code receiver} was sent a chunk of that snapshot. */
  public void recordChunk(int receiver, long snapshotIndex) {
    snapshotIndexesByReceiver.computeIfAbsent(receiver, key -> new HashSet<>()).add(snapshotIndex);
  }

  /**
   * Returns whether a node may have caught up only because the rate fell. If each snapshot restarts
   * a transfer, that node is sent all the snapshots of one halving before a transfer can finish.
   */
  public boolean mayHideStall() {
    return throttled
        && snapshotIndexesByReceiver.values().stream()
            .anyMatch(indexes -> indexes.size() >= MIN_SNAPSHOTS_PER_HALVING);
  }
}
