package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.SearchSnapshot;
import java.util.List;

/**
 * A small sequential campaign. Its results are a function of this value, the configuration and the
 * build.
 *
 * @param index counts the tasks that a {@link SearchPlan} listed; {@link #SERIES_INDEX} otherwise
 * @param runCount how many runs it makes, {@code givenRuns} included
 * @param givenRuns its first runs; it chooses the others itself
 * @param scaledPercent the share of its runs that repeat a small run at full size
 * @param maxStateKey it reports the recovered states up to this key; see {@link StateSample}
 * @param maxRunHash it reports the runs up to this hash; see {@link RunSample}
 */
public record SearchTask(
    long index,
    long firstRunId,
    int runCount,
    List<PlannedRun> givenRuns,
    SearchSnapshot snapshot,
    long scaledPercent,
    Listing listing,
    long maxStateKey,
    long maxRunHash) {
  public static final long SERIES_INDEX = -1;

  /** Also the distance between the first run ids of two tasks of a series. */
  public static final int MAX_RUN_COUNT = 10_000;

  /** The runs that a task lists in runs.ndjson. Each constant includes the later ones. */
  public enum Listing {
    ALL,
    FULL_SIZE,
    /** The undecided runs, and the first run of each signature that the snapshot lacks. */
    EXAMPLES
  }

  /** Returns the task with {@code number}, from 0, of the series that this task stands for. */
  public SearchTask selectSeriesTask(long number) {
    return withRuns(number * MAX_RUN_COUNT, runCount, listing);
  }

  /** Returns a task that makes the same runs, and lists all of them. */
  public SearchTask listAllRuns() {
    return withRuns(firstRunId, runCount, Listing.ALL);
  }

  private SearchTask withRuns(long otherFirstRunId, int otherRunCount, Listing otherListing) {
    return new SearchTask(
        index,
        otherFirstRunId,
        otherRunCount,
        givenRuns,
        snapshot,
        scaledPercent,
        otherListing,
        maxStateKey,
        maxRunHash);
  }
}
