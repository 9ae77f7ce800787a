package io.crashpoint.ledger;

import io.crashpoint.task.Task;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a task or a merge.
 *
 * @param attempt counts from 1
 * @param heapBytes how much of the worker's heap it needs
 */
public record Lease(String campaignId, Task task, int attempt, long heapBytes) {
  /**
   * The ledger leases every such id of a series, and leaves those between to {@link
   * #continueSeries}.
   */
  static final int SERIES_STRIDE = 101;

  public Lease {
    CampaignTable.checkId(campaignId);
    Objects.requireNonNull(task.input(), "task.input");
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

  /**
   * Returns the task that the worker of this preemptible one may start without the ledger, or null
   * if its ids are used up.
   */
  public @Nullable Lease continueSeries() {
    long nextId = task.id() + 1;
    return (nextId - Task.FIRST_SERIES_ID) % SERIES_STRIDE == 0
        ? null
        : new Lease(campaignId, new Task(nextId, task.input()), 1, heapBytes);
  }
}
