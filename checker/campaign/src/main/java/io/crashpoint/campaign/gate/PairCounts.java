package io.crashpoint.campaign.gate;

import java.util.Comparator;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some variants of one finding showed, each run on both builds.
 *
 * @param oldEvidence names the run of the old build that shows the finding; null if none does
 * @param blamingDigests the trace digests of the variants that show the finding on the new build,
 *     and whose run on the old build reached its faults and passed
 * @param discardedCount the other variants that show it on the new build
 * @param newIds the findings of the new build's runs
 * @param oldCountsById the number of the old build's runs with each finding
 */
public record PairCounts(
    @Nullable String oldEvidence,
    int pairCount,
    SortedSet<Long> blamingDigests,
    int discardedCount,
    SortedSet<String> newIds,
    SortedMap<String, Integer> oldCountsById) {

  /** Returns the counts of no run. */
  public static PairCounts createEmpty(@Nullable String oldEvidence) {
    return new PairCounts(oldEvidence, 0, new TreeSet<>(), 0, new TreeSet<>(), new TreeMap<>());
  }

  /** The order of additions does not change the result. */
  public PairCounts addCounts(PairCounts other) {
    SortedSet<Long> digests = new TreeSet<>(blamingDigests);
    digests.addAll(other.blamingDigests);
    SortedSet<String> ids = new TreeSet<>(newIds);
    ids.addAll(other.newIds);
    SortedMap<String, Integer> counts = new TreeMap<>(oldCountsById);
    other.oldCountsById.forEach((id, count) -> counts.merge(id, count, Integer::sum));
    return new PairCounts(
        Stream.of(oldEvidence, other.oldEvidence)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null),
        pairCount + other.pairCount,
        digests,
        discardedCount + other.discardedCount,
        ids,
        counts);
  }
}
