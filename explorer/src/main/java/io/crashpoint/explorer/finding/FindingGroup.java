package io.crashpoint.explorer.finding;

import io.crashpoint.explorer.RunFinding;
import io.crashpoint.model.Violation;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The runs that share one {@link Cause}.
 *
 * @param example the run with the fewest events
 * @param firstRunId the first run that showed it
 * @param profiles the names of the profiles that it affects
 * @param symptomIds the ways in which its runs broke a rule
 */
public record FindingGroup(
    RunFinding example,
    long firstRunId,
    long runCount,
    SortedSet<String> profiles,
    SortedSet<String> symptomIds) {

  /** Returns the group of one run. */
  public static FindingGroup create(RunFinding finding, long runId, String profile) {
    return new FindingGroup(
        finding,
        runId,
        1,
        new TreeSet<>(List.of(profile)),
        new TreeSet<>(List.of(finding.symptomId())));
  }

  public String id() {
    return example.id();
  }

  public Violation violation() {
    return example.violation();
  }

  public FindingGroup withExample(RunFinding otherExample) {
    return new FindingGroup(otherExample, firstRunId, runCount, profiles, symptomIds);
  }

  public FindingGroup withRunCount(long otherRunCount) {
    return new FindingGroup(example, firstRunId, otherRunCount, profiles, symptomIds);
  }

  public FindingGroup mergeGroup(FindingGroup later) {
    return new FindingGroup(
        later.example.eventCount() < example.eventCount() ? later.example : example,
        firstRunId,
        runCount + later.runCount,
        createUnion(profiles, later.profiles),
        createUnion(symptomIds, later.symptomIds));
  }

  private static SortedSet<String> createUnion(Set<String> first, Set<String> second) {
    SortedSet<String> union = new TreeSet<>(first);
    union.addAll(second);
    return union;
  }
}
