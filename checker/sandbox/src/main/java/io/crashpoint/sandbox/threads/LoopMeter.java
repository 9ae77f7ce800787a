package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.NodeProcess;

/**
 * Measures what one thread has spent in loops since it last blocked or recorded an event, and
 * decides when and for how long it is suspended. A unit is an iteration that makes no call.
 */
final class LoopMeter {
  private static final int COST_PER_SLICE = 20_000;
  private static final long MAX_DELAY_MICROS = 200_000;

  /** A loop with an {@code int} counter gets longer slices. */
  private static final int COUNTED_ITERATIONS_PER_UNIT = 16;

  /** The approximate speed of a real processor. */
  private static final long COST_PER_MICRO = 4_000;

  /** A computation has ended if this much is spent without a batch of an advancing loop. */
  private static final long MAX_COST_BETWEEN_BATCHES = 512_000;

  /** Beyond this cost, even an advancing loop counts as a busy wait. */
  private static final long MAX_COMPUTATION_COST = 2_000_000_000;

  private long sliceCost;
  private long totalCost;
  private long sliceStartCost;
  private long computationEndCost;
  private long suspendedMicros;

  /**
   * Whether the thread has done, in this slice, anything that can observe another thread or time.
   */
  private boolean hasPolled;

  /** The parameters are those of {@link NodeProcess#chargeLoop}. */
  void addIterations(int iterations, int iterationCost, boolean isAdvancing) {
    long cost = (long) iterations * Math.abs(iterationCost);
    sliceCost += iterationCost < 0 ? iterations / COUNTED_ITERATIONS_PER_UNIT : cost;
    totalCost += cost;
    // A loop that makes calls and polls nothing probably advances in one of them.
    if (isAdvancing || (iterationCost > 1 && sliceCost > COST_PER_SLICE && !hasPolled)) {
      computationEndCost = Math.min(MAX_COMPUTATION_COST, totalCost + MAX_COST_BETWEEN_BATCHES);
    }
  }

  void notePoll() {
    hasPolled = true;
  }

  /** A callback of a bulk operation advances, although its own code does not show that. */
  boolean shouldSuspend(boolean isAdvancing) {
    if (!isAdvancing && isSliceExhausted() && BulkOperations.isInCallback()) {
      addIterations(0, 0, true);
    }
    return isSliceExhausted();
  }

  private boolean isSliceExhausted() {
    return sliceCost > COST_PER_SLICE && !isSlowerThanProcessor();
  }

  /** A computation goes on while it has taken more virtual time than a real processor needs. */
  private boolean isSlowerThanProcessor() {
    return totalCost < computationEndCost && suspendedMicros > totalCost / COST_PER_MICRO;
  }

  /** Charges the microsecond that a real yield takes. Returns whether it suspends the thread. */
  boolean chargeYield() {
    totalCost += COST_PER_MICRO;
    notePoll();
    return !isSlowerThanProcessor();
  }

  long getCostSinceSuspension() {
    return totalCost - sliceStartCost;
  }

  /** Returns the microseconds for which the thread is suspended before its next slice. */
  long endSlice() {
    long delayMicros = computeDelay(suspendedMicros);
    suspendedMicros += delayMicros;
    sliceCost = 0;
    sliceStartCost = totalCost;
    hasPolled = false;
    return delayMicros;
  }

  void resetCosts() {
    sliceCost = 0;
    totalCost = 0;
    sliceStartCost = 0;
    computationEndCost = 0;
    hasPolled = false;
    suspendedMicros = 0;
  }

  /** A busy loop ends at most an eighth of its duration late, and costs few slices. */
  static long computeDelay(long busyMicros) {
    return Math.min(MAX_DELAY_MICROS, 1 + busyMicros / 8);
  }
}
