package io.crashpoint.simulator.network;

import io.crashpoint.simulator.run.RunContext;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Detects messages that multiply: within one election timeout, the number of pending ones grows by
 * far more than the run's operations and snapshot chunks explain. Virtual time then all but stops,
 * so the run would never reach its liveness check. That growth is only a suspicion, which a far
 * larger one must confirm.
 */
public final class StormDetector {
  private static final long SUSPICIOUS_GROWTH = 20_000;
  private static final long CONFIRMING_GROWTH = 10 * SUSPICIOUS_GROWTH;
  private static final long MESSAGES_PER_ITEM = 50;
  private static final int DEPARTURES_PER_SAMPLE = 4_096;

  private final RunContext context;
  private IntConsumer listener = sender -> {};
  private LongSupplier queuedCount = () -> 0;
  private long departureCount;
  private long arrivalCount;
  private long windowStartCount;
  private long windowEndMicros;
  private boolean congested;
  private boolean overflowing;

  StormDetector(RunContext context) {
    this.context = context;
  }

  /** Sets what is called, between two tasks, with a node that sends in a storm. */
  public void setListener(IntConsumer stormListener) {
    listener = stormListener;
  }

  /** Sets what counts the messages that have arrived and wait for their receivers. */
  public void setQueuedCount(LongSupplier counter) {
    queuedCount = counter;
  }

  /** A network that was congested duplicates no message, so that a storm is the library's own. */
  boolean wasCongested() {
    return congested;
  }

  /** Returns whether a storm is about to be reported. Further packets would only fill the heap. */
  boolean isOverflowing() {
    return overflowing;
  }

  void recordDeparture(int sender) {
    if (++departureCount % DEPARTURES_PER_SAMPLE != 0) {
      return;
    }
    long pendingCount = departureCount - arrivalCount + queuedCount.getAsLong();
    if (!congested && context.queue().getNowMicros() >= windowEndMicros) {
      windowStartCount = pendingCount;
      windowEndMicros = context.queue().getNowMicros() + context.getElectionTimeouts(1);
    } else if (pendingCount - windowStartCount > computeGrowthLimit()) {
      if (congested) {
        overflowing = true;
        context.queue().scheduleAfter(0, () -> reportStorm(sender));
      }
      congested = true;
      windowStartCount = pendingCount;
    }
  }

  void recordArrival() {
    arrivalCount++;
  }

  private void reportStorm(int sender) {
    overflowing = false;
    listener.accept(sender);
  }

  private long computeGrowthLimit() {
    return (congested ? CONFIRMING_GROWTH : SUSPICIOUS_GROWTH)
        + MESSAGES_PER_ITEM
            * (context.startedSteps().countOperations() + context.countStateChunks());
  }
}
