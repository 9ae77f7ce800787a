package io.crashpoint.task;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one merge decides. The host applies all of it atomically, and once.
 *
 * @param state replaces the previous state
 * @param tasks the tasks to add
 * @param seriesInput while it is set and the search has not ended, a worker that finds no listed
 *     task gets a new task of the series, with the newest such input
 * @param endsSearch has the effect of the time limit
 * @param outcome ends the campaign, and cancels any open task
 */
public record MergeResult(
    byte[] state,
    List<ListedTask> tasks,
    byte @Nullable [] seriesInput,
    boolean endsSearch,
    CampaignProgress progress,
    @Nullable CampaignOutcome outcome) {}
