package io.crashpoint.ledger.message;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.crashpoint.task.FailedStep;
import io.crashpoint.task.Task;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One attempt at a task or a merge.
 *
 * @param attempt counts from 1
 * @param heapBytes how much of the worker's heap it needs
 * @param systemProperties see {@link io.crashpoint.task.Submission}; a spool file of release 0.4.0
 *     lacks them
 * @param failedSteps those that it must skip; a spool file of release 0.3.0 lacks them
 * @param minRunCount the runs that earlier attempts may have made, before which it must not stop
 */
public record Lease(
    String campaignId,
    Task task,
    int attempt,
    long heapBytes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> systemProperties,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<FailedStep> failedSteps,
    int minRunCount) {
  /** The {@link #heapBytes} of an attempt that has its JVM to itself. */
  public static final long WHOLE_HEAP = Long.MAX_VALUE;

  public Lease {
    TaskKey.checkCampaignId(campaignId);
    Objects.requireNonNull(task.input(), "task.input");
    Objects.requireNonNull(systemProperties, "systemProperties");
    failedSteps = List.copyOf(failedSteps);
  }

  public Lease(String campaignId, Task task, int attempt, long heapBytes) {
    this(campaignId, task, attempt, heapBytes, Map.of(), List.of(), 0);
  }

  public TaskKey getKey() {
    return new TaskKey(campaignId, task.id());
  }

  /**
   * Returns whether it may stop at any time. A repeated task must reach the step at which it
   * failed.
   */
  public boolean isPreemptible() {
    return getKey().isInSeries() && attempt == 1;
  }
}
