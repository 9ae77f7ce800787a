package io.crashpoint.simulator.liveness;

import io.crashpoint.simulator.run.ProgressTracker;
import io.crashpoint.simulator.run.RunContext;

/**
 * The commands that existed when a wait began. A cluster that still appends, syncs or applies them
 * is slow, and not stalled. Their number is finite, so the wait still ends.
 */
final class Backlog {

  private final RunContext context;
  private final ProgressTracker progress;
  private final long lastIndex;
  private final long windowMicros;
  private long indexSum;
  private long windowEndMicros;

  Backlog(RunContext context, ProgressTracker progress, long lastIndex, long windowMicros) {
    this.windowMicros = windowMicros;
    this.context = context;
    this.lastIndex = lastIndex;
    this.progress = progress;
    indexSum = progress.sumIndexes(lastIndex);
  }

  void sampleProgress() {
    long sum = progress.sumIndexes(lastIndex);
    if (sum != indexSum) {
      indexSum = sum;
      windowEndMicros = context.queue().getNowMicros() + windowMicros;
    }
  }

  /** Returns whether a sample in the last {@code windowMicros} showed progress. */
  boolean isShrinking() {
    return context.queue().getNowMicros() < windowEndMicros;
  }
}
