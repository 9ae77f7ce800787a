package io.crashpoint.triage.finding;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Severity;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.step.Mask;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The runs that share one {@link Cause}.
 *
 * @param examples the runs with the fewest events, the shortest first; at least 1 and at most 8
 * @param firstRunId the first run that showed it
 * @param profiles the names of the profiles that it affects
 * @param symptomIds the ways in which its runs broke a rule
 * @param masks those of all its runs
 * @param traits those of the first runs after it became frequent, if it has no mask
 */
public record FindingGroup(
    List<RunFinding> examples,
    long firstRunId,
    long runCount,
    SortedSet<String> profiles,
    SortedSet<String> symptomIds,
    SortedSet<Mask> masks,
    TraitCounts traits) {

  private static final int MAX_EXAMPLE_COUNT = 8;

  /** Returns the group of one run. */
  public static FindingGroup create(RunFinding finding, long runId, String profile) {
    return new FindingGroup(
        List.of(finding),
        runId,
        1,
        new TreeSet<>(List.of(profile)),
        new TreeSet<>(List.of(finding.symptomId())),
        new TreeSet<>(finding.masks()),
        TraitCounts.NO_RUNS);
  }

  public RunFinding example() {
    return examples.get(0);
  }

  public String id() {
    return example().id();
  }

  public String signature() {
    return example().signature();
  }

  public Violation violation() {
    return example().violation();
  }

  /** Returns the worst severity of any of its runs. One cause can break several rules. */
  public Severity getSeverity() {
    return symptomIds.stream()
        .flatMap(id -> FindingId.findRule(id).stream())
        .map(Rule::getSeverity)
        .reduce(violation().rule().getSeverity(), BinaryOperator.minBy(Comparator.naturalOrder()));
  }

  /** Returns only the counts, which are of use to {@link #mergeGroup} alone. */
  public FindingGroup withoutExamples() {
    return new FindingGroup(List.of(), firstRunId, runCount, profiles, symptomIds, masks, traits);
  }

  public FindingGroup withTraits(TraitCounts otherTraits) {
    return new FindingGroup(
        examples, firstRunId, runCount, profiles, symptomIds, masks, otherTraits);
  }

  /** Returns this group with a further example, which counts as no run. */
  public FindingGroup withExample(RunFinding example) {
    return mergeGroup(
        new FindingGroup(
            List.of(example), firstRunId, 0, profiles, symptomIds, masks, TraitCounts.NO_RUNS));
  }

  /** Returns the runs of both groups. The order of merges does not change the result. */
  public FindingGroup mergeGroup(FindingGroup other) {
    return new FindingGroup(
        Stream.concat(examples.stream(), other.examples.stream())
            .distinct()
            .sorted(
                Comparator.comparingLong(RunFinding::eventCount).thenComparing(RunFinding::seed))
            .limit(MAX_EXAMPLE_COUNT)
            .toList(),
        Math.min(firstRunId, other.firstRunId),
        runCount + other.runCount,
        createUnion(profiles, other.profiles),
        createUnion(symptomIds, other.symptomIds),
        createUnion(masks, other.masks),
        traits.addCounts(other.traits));
  }

  private static <T> SortedSet<T> createUnion(Set<T> first, Set<T> second) {
    SortedSet<T> union = new TreeSet<>(first);
    union.addAll(second);
    return union;
  }
}
