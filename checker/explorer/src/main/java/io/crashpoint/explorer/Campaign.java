package io.crashpoint.explorer;

import io.crashpoint.scenario.config.CampaignConfig;

/**
 * All that a campaign's results depend on.
 *
 * @param target the target's name
 * @param buildId the content hash of the target's jars
 * @param config with the command line's seed, run count and strategy among its options
 */
public record Campaign(String target, String buildId, CampaignConfig config) {}
