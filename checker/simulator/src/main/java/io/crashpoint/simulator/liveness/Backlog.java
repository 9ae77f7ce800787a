package io.crashpoint.simulator.liveness;

import io.crashpoint.simulator.run.ProgressTracker;
import io.crashpoint.simulator.run.RunContext;
import java.util.List;
import java.util.function.Supplier;

/**
 * The commands that existed when a wait began. A cluster that still appends, syncs or applies them,
 * or still downloads a snapshot of them, is slow and not stalled. Their number is finite, so the
 * wait still ends.
 */
final class Backlog {

  private final RunContext context;
  private final ProgressTracker progress;
  private final long lastIndex;
  private final long windowMicros;
  private final DiskGrowth diskGrowth = new DiskGrowth();

  /** Most waits end early, and need not pay for measuring the disks. */
  private long diskSamplingStartMicros;

  private long indexSum;
  private long windowEndMicros;

  Backlog(RunContext context, ProgressTracker progress, long lastIndex, long windowMicros) {
    this.windowMicros = windowMicros;
    this.context = context;
    this.lastIndex = lastIndex;
    this.progress = progress;
    indexSum = progress.sumIndexes(lastIndex);
    diskSamplingStartMicros = context.queue().getNowMicros() + 2 * windowMicros;
  }

  /** Measures the disks from now on, since the wait may end before its timeout. */
  void startDiskSampling() {
    diskSamplingStartMicros = 0;
  }

  /** Returns whether a node has progressed since the last sample. */
  boolean sampleProgress(Supplier<List<DiskGrowth.Sample>> disks) {
    long sum = progress.sumIndexes(lastIndex);
    boolean downloading =
        context.queue().getNowMicros() >= diskSamplingStartMicros
            && diskGrowth.sampleGrowth(disks.get());
    boolean progressed = sum != indexSum || downloading;
    if (progressed) {
      indexSum = sum;
      windowEndMicros = context.queue().getNowMicros() + windowMicros;
    }
    return progressed;
  }

  /** Returns whether a sample in the last {@code windowMicros} showed progress. */
  boolean isShrinking() {
    return context.queue().getNowMicros() < windowEndMicros;
  }
}
