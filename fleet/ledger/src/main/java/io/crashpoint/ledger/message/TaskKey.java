package io.crashpoint.ledger.message;

import io.crashpoint.task.Task;
import java.util.regex.Pattern;

/** Names a task or a merge in the ledger. */
public record TaskKey(String campaignId, long taskId) {
  /** Merges are leased as tasks. Their ids are the lowest, so they start first. */
  public static final long FIRST_MERGE_ID = Long.MIN_VALUE;

  public static final long LAST_MERGE_ID = Long.MIN_VALUE / 2;

  private static final Pattern CAMPAIGN_ID = Pattern.compile("[0-9a-f]{12}");

  /** Returns {@code id}; throws {@link IllegalArgumentException} unless it is safe in a path. */
  public static String checkCampaignId(String id) {
    if (!CAMPAIGN_ID.matcher(id).matches()) {
      throw new IllegalArgumentException(
          "campaign id '" + id + "' is not 12 lowercase hexadecimal digits");
    }
    return id;
  }

  public boolean isMerge() {
    return taskId <= LAST_MERGE_ID;
  }

  public boolean isInSeries() {
    return taskId >= Task.FIRST_SERIES_ID;
  }

  /** Returns the primary key of its row. */
  public Object[] toParameters() {
    return new Object[] {campaignId, taskId};
  }

  /** Returns "merge 3" or "task 7". */
  public String formatName() {
    return isMerge() ? "merge " + (taskId - FIRST_MERGE_ID) : "task " + taskId;
  }

  @Override
  public String toString() {
    return formatName() + " of campaign " + campaignId;
  }
}
