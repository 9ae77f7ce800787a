package io.crashpoint.task;

import java.util.List;

/**
 * What a page or a terminal shows of a campaign.
 *
 * @param plannedRunCount 0 if it is not known in advance
 * @param undecidedRunCount the errors and inconclusive runs
 * @param comparisonRunCount the further runs that compare a gate's findings with its old build
 * @param findings most severe first
 */
public record CampaignProgress(
    long runCount,
    long plannedRunCount,
    long fullSizeRunCount,
    long violatingRunCount,
    long undecidedRunCount,
    long recoveredStateCount,
    long comparisonRunCount,
    List<FindingProgress> findings) {
  /** Creates the progress of a campaign without an old build. */
  public CampaignProgress(
      long runCount,
      long plannedRunCount,
      long fullSizeRunCount,
      long violatingRunCount,
      long undecidedRunCount,
      long recoveredStateCount,
      List<FindingProgress> findings) {
    this(
        runCount,
        plannedRunCount,
        fullSizeRunCount,
        violatingRunCount,
        undecidedRunCount,
        recoveredStateCount,
        0,
        findings);
  }
}
