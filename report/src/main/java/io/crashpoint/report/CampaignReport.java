package io.crashpoint.report;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.Finding;
import io.crashpoint.explorer.Tally;
import io.crashpoint.model.Verdict;
import java.util.List;

/**
 * All that is reported about a campaign.
 *
 * @param findings those that a replay in a fresh JVM confirmed, most severe first
 * @param problems why a group of violations could not be reported as a finding
 * @param replayArguments the command-line arguments, besides the seed, that replay needs
 */
public record CampaignReport(
    Campaign campaign,
    Tally tally,
    List<Finding> findings,
    List<String> problems,
    List<String> replayArguments,
    double cpuSeconds,
    double elapsedSeconds) {
  /** Returns the verdict. A violation that does not replay is an error, not an alarm. */
  public Verdict getVerdict() {
    return tally.getVerdict() == Verdict.VIOLATION && findings.isEmpty()
        ? Verdict.ERROR
        : tally.getVerdict();
  }
}
