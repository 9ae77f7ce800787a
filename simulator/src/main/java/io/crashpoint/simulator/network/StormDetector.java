package io.crashpoint.simulator.network;

import io.crashpoint.scenario.step.Setting;
import io.crashpoint.simulator.run.RunContext;
import java.util.function.IntConsumer;

/**
 * Detects messages that multiply: within one election timeout, the number in flight grows by far
 * more than the run's operations and snapshot chunks explain. Virtual time then all but stops, so
 * the run would never reach its liveness check.
 */
public final class StormDetector {
  private static final long MIN_GROWTH_LIMIT = 20_000;

  /** The first growth is only a suspicion. */
  private static final long CONFIRMING_GROWTH_LIMIT = 10 * MIN_GROWTH_LIMIT;

  private static final long MESSAGES_PER_ITEM = 50;

  private final RunContext context;
  private IntConsumer listener = sender -> {};
  private long inFlightCount;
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

  /** A network that was congested duplicates no message, so that a storm is the library's own. */
  boolean wasCongested() {
    return congested;
  }

  /** Returns whether a storm is about to be reported. Further packets would only fill the heap. */
  boolean isOverflowing() {
    return overflowing;
  }

  void recordDeparture(int sender) {
    if (++inFlightCount % MIN_GROWTH_LIMIT != 0) {
      return;
    }
    if (context.queue().getNowMicros() >= windowEndMicros) {
      startWindow();
    } else if (inFlightCount - windowStartCount > computeGrowthLimit()) {
      if (congested) {
        overflowing = true;
        context
            .queue()
            .scheduleAfter(
                0,
                () -> {
                  overflowing = false;
                  listener.accept(sender);
                });
      }
      congested = true;
      startWindow();
    }
  }

  void recordArrival() {
    inFlightCount--;
  }

  private void startWindow() {
    windowStartCount = inFlightCount;
    windowEndMicros = context.queue().getNowMicros() + context.getElectionTimeouts(1);
  }

  private long computeGrowthLimit() {
    long chunkCount =
        (context.getSetting(Setting.SNAPSHOT_BYTES) + context.getValueBytes())
            / context.startedSteps().getSmallestChunkBytes();
    return (congested ? CONFIRMING_GROWTH_LIMIT : MIN_GROWTH_LIMIT)
        + MESSAGES_PER_ITEM * (context.startedSteps().countOperations() + chunkCount);
  }
}
