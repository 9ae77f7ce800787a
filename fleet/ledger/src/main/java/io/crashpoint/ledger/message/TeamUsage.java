package io.crashpoint.ledger.message;

/**
 * What a team's campaigns have used and found, including those that are deleted.
 *
 * @param startedCount the campaigns that have got a worker
 * @param queueMillis the time from submission to the first lease, summed over those campaigns
 */
public record TeamUsage(
    String team, long startedCount, long queueMillis, long cpuMillis, long findingCount) {}
