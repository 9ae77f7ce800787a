package io.crashpoint.ledger;

import io.crashpoint.model.Verdict;
import java.util.List;

/**
 * What the check command reported about a campaign.
 *
 * @param findings the confirmed ones, most severe first
 * @param failedChecks the name and detail of each check that did not pass
 */
public record CampaignOutcome(
    Verdict verdict,
    String headline,
    long runCount,
    List<FindingSummary> findings,
    List<String> failedChecks) {}
