package io.crashpoint.explorer.strategy;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RecoveryAnswer;
import io.crashpoint.explorer.probe.UnconfirmedViolation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SearchStrategy} adds to its run's result.
 *
 * @param features those that the campaign did not know
 * @param violations those that probes showed and the campaign does not know
 * @param recovery set only in a sweep
 * @param probedSiteIndexes the {@link CapturedCrashPoint#storageSiteIndex} of each probe
 */
public record SearchReport(
    CrashPointCounts counts,
    List<Feature> features,
    List<CorpusCandidate> corpusCandidates,
    List<UnconfirmedViolation> violations,
    @Nullable RecoveryAnswer recovery,
    List<Integer> probedSiteIndexes) {
  static final SearchReport EMPTY =
      new SearchReport(CrashPointCounts.ZERO, List.of(), List.of(), List.of(), null, List.of());
}
