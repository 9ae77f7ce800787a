package io.crashpoint.task;

import java.util.List;

/**
 * What a page or a terminal shows of a campaign.
 *
 * @param plannedRunCount 0 if it is not known in advance
 * @param undecidedRunCount the errors and inconclusive runs
 * @param findings most severe first
 */
public record CampaignProgress(
    long runCount,
    long plannedRunCount,
    long fullSizeRunCount,
    long violatingRunCount,
    long undecidedRunCount,
    long recoveredStateCount,
    List<FindingProgress> findings) {}
