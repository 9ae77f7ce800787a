package io.crashpoint.ledger;

import java.util.List;

/**
 * A campaign to store.
 *
 * @param fingerprint see {@link Fingerprints#computeFingerprint}
 * @param priority a higher one is leased first
 * @param timeLimitMillis counted from submission; 0 for none
 * @param specification what a coordinator and a worker need to run it; opaque to the ledger
 * @param artifactHashes the artifacts that must be kept as long as the campaign
 */
public record NewCampaign(
    String id,
    String fingerprint,
    String checkerId,
    String target,
    long runCount,
    int priority,
    long timeLimitMillis,
    byte[] specification,
    List<String> artifactHashes) {}
