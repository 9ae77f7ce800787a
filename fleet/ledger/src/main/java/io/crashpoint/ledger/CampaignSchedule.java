package io.crashpoint.ledger;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.Revision;
import io.crashpoint.task.Task;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler's variables for one campaign, which are stored as one value. Times are in {@link
 * #servedMillis}.
 */
// Schema versions 4 to 7 stored these properties.
@JsonIgnoreProperties({
  "served",
  "acceptsContinuations",
  "faultyWorkerIds",
  "runsPerSecond",
  "sampleMillis",
  "sampleRunCount"
})
final class CampaignSchedule {
  /** Longer than the interval between two heartbeats. */
  private static final long EXECUTION_TIMEOUT_MILLIS = 5_000;

  private static final long FAULT_BACKOFF_MILLIS = 30_000;

  /** The time for which workers have reported that they executed its tasks. */
  long servedMillis;

  /** When {@link #servedMillis} last grew, on the clock of {@link Scheduler}. */
  long servedAt;

  /** On the clock of {@link Scheduler}. */
  long leasedAt;

  /** Whether a task has been leased. */
  boolean started;

  /** See {@link io.crashpoint.task.CampaignProgress#plannedRunCount}. */
  long plannedRunCount;

  /** Negative until the search ends. */
  long searchEndMillis = -1;

  byte @Nullable [] seriesInput;
  long nextSeriesId = Task.FIRST_SERIES_ID;

  /**
   * The workers whose own fault has ended an attempt since the last result or merge, each with the
   * {@link #workerFaultCount} after its newest fault.
   */
  Map<String, Long> faultNumbersByWorker = new TreeMap<>();

  /** The message of the newest such fault. */
  String workerFault = "";

  long workerFaultCount;

  /** See {@link CampaignStatus.Activity#retriedFaultNumber}. */
  long retriedFaultNumber;

  /** The attempts that exhausted a small heap after every worker in contact had had a fault. */
  int heapRetryCount;

  /** Until then, on the clock of {@link Scheduler}, faulty workers prefer other campaigns. */
  long backoffEndsAt;

  Revision.@Nullable StoredResult lastResult;

  long outcomeCount;
  long outcomeMillis;
  long mergedOutcomeCount;
  long mergeCount;
  long mergeStartMillis;
  boolean mergeOpen;

  /** Whether the search has ended, and no merge has been told. */
  boolean mergeDue;

  /** The CPU time of all recorded attempts. */
  long cpuMillis;

  /** The part of {@link #cpuMillis} for the tasks of the search. */
  long searchCpuMillis;

  /** Whether {@link WorkerFailures} has counted an attempt. */
  boolean hasFailedAttempt;

  long retriedTaskCount;
  ProgressHistory history = new ProgressHistory();

  boolean hasSearchEnded() {
    return searchEndMillis >= 0;
  }

  void recordWorkerFault(String workerId, String message, long clockMillis) {
    workerFault = message;
    workerFaultCount++;
    if (faultNumbersByWorker.put(workerId, workerFaultCount) != null) {
      backoffEndsAt = clockMillis + FAULT_BACKOFF_MILLIS;
    }
  }

  long getElapsedMillis() {
    return hasSearchEnded() ? searchEndMillis : servedMillis;
  }

  Revision getRevision() {
    return new Revision(outcomeCount + mergeCount, lastResult);
  }

  /** Returns whether a worker has lately reported that it executes one of the tasks. */
  boolean isExecuting(long clockMillis) {
    return clockMillis - servedAt < EXECUTION_TIMEOUT_MILLIS;
  }
}
