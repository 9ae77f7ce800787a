package io.crashpoint.ledger;

import io.crashpoint.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler's variables for one campaign, which are stored as one value. Times are in {@link
 * #servedMillis}.
 */
final class CampaignSchedule {
  private static final long RATE_WINDOW_MILLIS = 10_000;

  /** The time during which the campaign has had a leased task. */
  long servedMillis;

  /** Whether the time since the last cycle counts. */
  boolean served;

  /** On the clock of {@link Scheduler}. */
  long leasedAt;

  /** Negative until the search ends. */
  long searchEndMillis = -1;

  byte @Nullable [] seriesInput;
  long nextSeriesId = Task.FIRST_SERIES_ID;

  /**
   * Whether tasks from {@link Lease#continueSeries} are accepted: until a merge is told that none
   * follows.
   */
  boolean acceptsContinuations;

  long outcomeCount;
  long outcomeMillis;
  long mergedOutcomeCount;
  long mergeCount;
  long mergeStartMillis;
  boolean mergeOpen;

  /** Whether the search has ended, and no merge has been told. */
  boolean mergeDue;

  long retriedTaskCount;
  double runsPerSecond;
  private long sampleMillis;
  private long sampleRunCount;

  boolean hasSearchEnded() {
    return searchEndMillis >= 0;
  }

  long getElapsedMillis() {
    return hasSearchEnded() ? searchEndMillis : servedMillis;
  }

  long getRevision() {
    return outcomeCount + mergeCount;
  }

  void updateRate(long runCount) {
    long windowMillis = servedMillis - sampleMillis;
    if (sampleMillis == 0 || windowMillis >= RATE_WINDOW_MILLIS) {
      runsPerSecond = 1e3 * (runCount - sampleRunCount) / Math.max(1, windowMillis);
    }
    if (windowMillis >= RATE_WINDOW_MILLIS) {
      sampleMillis = servedMillis;
      sampleRunCount = runCount;
    }
  }
}
