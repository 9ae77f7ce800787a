package io.crashpoint.ledger;

import io.crashpoint.task.Task;

/** Names a task or a merge in the ledger. */
public record TaskKey(String campaignId, long taskId) {
  /** Merges are leased as tasks. Their ids are the lowest, so they start first. */
  static final long FIRST_MERGE_ID = Long.MIN_VALUE;

  static final long LAST_MERGE_ID = Long.MIN_VALUE / 2;

  public boolean isMerge() {
    return taskId <= LAST_MERGE_ID;
  }

  public boolean isInSeries() {
    return taskId >= Task.FIRST_SERIES_ID;
  }

  Object[] toParameters() {
    return new Object[] {campaignId, taskId};
  }

  @Override
  public String toString() {
    return (isMerge() ? "merge " + (taskId - FIRST_MERGE_ID) : "task " + taskId)
        + " of campaign "
        + campaignId;
  }
}
