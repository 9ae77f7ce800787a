package io.crashpoint.triage.grouping;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Groups the findings that probably have one bug. Groups are for the reader, and decide no verdict.
 */
public final class Grouper {
  private Grouper() {}

  /**
   * Returns a partition of {@code findings}, each part with its most frequent finding first. A
   * finding is compared only with those first ones, because chains of relations would join
   * unrelated bugs.
   */
  public static <T> List<List<T>> groupFindings(
      List<T> findings, Function<T, FindingClues> cluesOfFinding) {
    List<List<T>> groups = new ArrayList<>();
    for (T finding :
        findings.stream()
            .sorted(
                Comparator.comparing(
                    cluesOfFinding,
                    Comparator.comparingLong(FindingClues::runCount)
                        .reversed()
                        .thenComparing(clues -> clues.cause().signature())))
            .toList()) {
      FindingClues clues = cluesOfFinding.apply(finding);
      groups.stream()
          .filter(group -> cluesOfFinding.apply(group.get(0)).isRelated(clues))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(finding), () -> groups.add(new ArrayList<>(List.of(finding))));
    }
    return groups;
  }
}
