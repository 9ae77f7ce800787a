package io.crashpoint.explorer.finding;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.model.Violation;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The runs that share one {@link FindingId}.
 *
 * @param example the run with the fewest events
 * @param firstRunId the first run that showed it
 * @param profiles the names of the profiles that it affects
 */
public record FindingGroup(
    String id,
    Violation violation,
    RunResult example,
    long firstRunId,
    long runCount,
    SortedSet<String> profiles) {
  public FindingGroup merge(FindingGroup later) {
    FindingGroup smaller = later.example.eventCount() < example.eventCount() ? later : this;
    SortedSet<String> allProfiles = new TreeSet<>(profiles);
    allProfiles.addAll(later.profiles);
    return new FindingGroup(
        id, smaller.violation, smaller.example, firstRunId, runCount + later.runCount, allProfiles);
  }
}
