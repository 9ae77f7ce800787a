package io.crashpoint.simulator.step;

import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.recording.RunStatistics;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Runs the steps of a {@link FullSizeFiller}, and ends a fill that cannot succeed. On a cluster
 * that is stuck, each step takes its whole timeout, and the fill would spend thousands of elections
 * before the run's final check reports the stall. See journal/long-tail.md.
 */
final class FillMonitor {
  private static final int FAILURES_PER_CHECK = 3;
  private static final int MAX_FAILURE_COUNT = 12;

  /** Single batches vary too much to show a trend. */
  private static final int BATCHES_PER_SAMPLE = 16;

  /** Six times what a full-size run needs. Another run is cheaper than more of this one. */
  private static final long MAX_TRAFFIC_EVENT_COUNT = 300_000;

  private final RunStatistics statistics;
  private final LongSupplier savedCommandCount;
  private final Predicate<Step> runner;
  private int failureCount;
  private long sampledShortfall;
  private long startEventCount;

  /** {@code runner} runs a step, and returns whether it completed. */
  FillMonitor(RunStatistics statistics, LongSupplier savedCommandCount, Predicate<Step> runner) {
    this.statistics = statistics;
    this.savedCommandCount = savedCommandCount;
    this.runner = runner;
  }

  /**
   * Repeated failures are followed by a progress check, which alone decides whether they are a
   * stall. If it excuses them too often, as after damage to a disk, no further step runs.
   */
  void runStep(Step step) {
    if (failureCount == MAX_FAILURE_COUNT || statistics.getUndecidedStall() != null) {
      return;
    }
    long previousCount = savedCommandCount.getAsLong();
    boolean failed = !runner.test(step) && savedCommandCount.getAsLong() == previousCount;
    if (failed && ++failureCount % FAILURES_PER_CHECK == 0) {
      var unused = runner.test(new Step.Settle());
    }
  }

  /**
   * Returns whether the traffic can become full-size within {@code maxBatchCount} batches at the
   * recent rate, and within {@link #MAX_TRAFFIC_EVENT_COUNT}. Called before each batch with the
   * {@link RunStatistics#computeTrafficShortfall}; {@code batchIndex} counts from 0.
   */
  boolean canCompleteTraffic(long shortfall, long eventCount, int batchIndex, int maxBatchCount) {
    startEventCount = batchIndex == 0 ? eventCount : startEventCount;
    if (eventCount - startEventCount > MAX_TRAFFIC_EVENT_COUNT) {
      return false;
    }
    if (batchIndex % BATCHES_PER_SAMPLE != 0) {
      return true;
    }

    long gain = sampledShortfall - shortfall;
    sampledShortfall = shortfall;
    return batchIndex == 0 || gain * (maxBatchCount - batchIndex) >= shortfall * BATCHES_PER_SAMPLE;
  }
}
