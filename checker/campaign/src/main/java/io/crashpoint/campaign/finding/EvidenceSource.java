package io.crashpoint.campaign.finding;

import io.crashpoint.report.evidence.RenderedEvidence;

/**
 * Holds the evidence of a finding, or reads it from a fleet's artifacts when the report is made.
 */
public interface EvidenceSource {
  RenderedEvidence readEvidence();
}
