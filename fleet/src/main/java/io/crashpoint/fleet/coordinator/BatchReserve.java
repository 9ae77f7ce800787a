package io.crashpoint.fleet.coordinator;

import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.BatchQueue;
import io.crashpoint.trace.Digests;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * A coordinator's copy of one campaign's unleased batches, from which it leases while the ledger is
 * unavailable. Coordinators divide the batches by a hash. A stale copy only repeats work, because
 * the ledger stores the first completion of a batch.
 */
final class BatchReserve {
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final Set<Batch> unrecordedLeases = new HashSet<>();
  private long lastLeasedRunId = -1;

  /** Replaces the copy with {@code unleased}, which is in run id order. */
  synchronized void replaceBatches(List<Batch> unleased) {
    batches.clear();
    batches.addAll(unleased);
  }

  /** The ledger leases in run id order, so no batch up to {@code leased} is unleased. */
  synchronized void skipBatches(Batch leased) {
    lastLeasedRunId = Math.max(lastLeasedRunId, leased.firstRunId());
  }

  /** Returns whether {@link #leaseBatches} granted {@code batch} without the ledger's knowledge. */
  synchronized boolean isUnrecorded(Batch batch) {
    return unrecordedLeases.contains(batch);
  }

  synchronized List<Batch> leaseBatches(int maxCount, FleetMembers.Rank rank) {
    List<Batch> leased = new ArrayList<>();
    while (leased.size() < maxCount && !batches.isEmpty()) {
      Batch batch = batches.remove();
      if (batch.firstRunId() > lastLeasedRunId
          && Math.floorMod(Digests.combine(batch.firstRunId(), 0), rank.count()) == rank.index()) {
        leased.add(batch);
        skipBatches(batch);
      }
    }
    unrecordedLeases.addAll(leased);
    return leased;
  }

  /**
   * Writes the leases of {@link #leaseBatches} to {@code queue}, which would otherwise grant them
   * again.
   */
  void recordLeases(BatchQueue queue) {
    List<Batch> leases;
    synchronized (this) {
      leases = List.copyOf(unrecordedLeases);
    }
    if (!leases.isEmpty()) {
      queue.recordLeases(leases);
      synchronized (this) {
        leases.forEach(unrecordedLeases::remove);
      }
    }
  }
}
