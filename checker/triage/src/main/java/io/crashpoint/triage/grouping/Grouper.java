package io.crashpoint.triage.grouping;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
      List<T> findings, Function<T, GroupingFeatures> featuresOfFinding) {
    List<List<T>> groups = new ArrayList<>();
    List<GroupingFeatures> firstFeatures = new ArrayList<>();
    Map<String, BitSet> groupIndexesByKey = new HashMap<>();
    for (T finding :
        findings.stream()
            .sorted(
                Comparator.comparing(
                    featuresOfFinding,
                    Comparator.comparingLong(GroupingFeatures::runCount)
                        .reversed()
                        .thenComparing(features -> features.cause().signature())))
            .toList()) {
      GroupingFeatures features = featuresOfFinding.apply(finding);
      List<BitSet> indexSets =
          features.listKeys().stream()
              .map(key -> groupIndexesByKey.computeIfAbsent(key, unused -> new BitSet()))
              .toList();
      BitSet candidates = new BitSet();
      indexSets.forEach(candidates::or);
      int groupIndex =
          candidates.stream()
              .filter(index -> firstFeatures.get(index).isRelated(features))
              .findFirst()
              .orElse(groups.size());
      if (groupIndex == groups.size()) {
        groups.add(new ArrayList<>());
        firstFeatures.add(features);
        indexSets.forEach(indexes -> indexes.set(groupIndex));
      }
      groups.get(groupIndex).add(finding);
    }
    return groups;
  }
}
