package io.crashpoint.ledger;

import java.util.List;

/**
 * A coordinator's view of a running campaign.
 *
 * @param runCount the stored results, those of open rounds included
 * @param runCountFixed false for a sweep, and if only a time limit ends the campaign
 * @param undecidedRunCount the errors and inconclusive runs of the closed rounds
 * @param violations the groups of the closed rounds, most severe first
 */
public record CampaignSnapshot(
    String buildId,
    long seed,
    boolean runCountFixed,
    long runCount,
    double runsPerSecond,
    long undecidedRunCount,
    List<FindingSummary> violations) {}
