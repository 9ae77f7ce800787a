package io.crashpoint.ledger;

/**
 * A stored campaign.
 *
 * @param completedRunCount the runs in its closed rounds
 * @param ageMillis the time since submission, on the database's clock
 * @param timeLimitMillis 0 for none
 */
public record CampaignStatus(
    String id,
    String fingerprint,
    String checkerId,
    String target,
    long runCount,
    long completedRunCount,
    int priority,
    CampaignState state,
    long ageMillis,
    long timeLimitMillis,
    long retriedRunCount) {}
