package io.crashpoint.report;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.Tally;
import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.engine.Situation;
import io.crashpoint.simulator.scenario.ValueType;
import java.util.Arrays;
import java.util.List;

/**
 * All that is reported about a campaign.
 *
 * @param findings those that a replay in a fresh JVM confirmed, most severe first
 * @param problems why a group of violations could not be reported as a finding
 */
public record CampaignReport(
    Campaign campaign,
    Tally tally,
    List<ReportedFinding> findings,
    List<String> problems,
    ReplayCommands commands,
    double cpuSeconds,
    double elapsedSeconds) {
  /** Returns the verdict. A violation that does not replay is an error, not an alarm. */
  public Verdict getVerdict() {
    return tally.getVerdict() == Verdict.VIOLATION && findings.isEmpty()
        ? Verdict.ERROR
        : tally.getVerdict();
  }

  /** Returns the names of the situations that no run reached. */
  public List<String> listUnreachedSituations() {
    return Arrays.stream(Situation.values())
        .filter(situation -> tally.getReachCount(situation) == 0)
        .map(ValueType::formatName)
        .toList();
  }
}
