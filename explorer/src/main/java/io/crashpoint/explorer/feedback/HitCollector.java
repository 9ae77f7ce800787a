package io.crashpoint.explorer.feedback;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.FeatureHit;
import io.crashpoint.trace.Digests;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Collects the {@link FeatureHit hits} of one run that its campaign has not counted. */
final class HitCollector {
  /** Bounds the results of a campaign's first runs, to which every feature is new. */
  private static final int MAX_HIT_COUNT = 256;

  private final Predicate<Feature> knownBefore;
  private final long runId;
  private final Set<FeatureHit> seenFeatures = new HashSet<>();
  private final List<FeatureHit> hits = new ArrayList<>();

  HitCollector(Predicate<Feature> knownBefore, long runId) {
    this.knownBefore = knownBefore;
    this.runId = runId;
  }

  void addHit(FeatureHit.Signal signal, long hash, int stepIndex, int node) {
    int level =
        Math.min(FeatureHit.MAX_LEVEL, Long.numberOfTrailingZeros(Digests.combine(hash, runId)));
    FeatureHit hit = new FeatureHit(signal, hash, level, stepIndex, node);
    if (!knownBefore.test(hit.toLevelFeature())
        && seenFeatures.add(new FeatureHit(signal, hash, 0, 0, 0))) {
      hits.add(hit);
    }
  }

  /** Returns the encoded hits; if there are too many, those of the features with fewest hits. */
  long[] encodeHits() {
    return hits.stream()
        .sorted(Comparator.comparingInt(hit -> isCommon(hit) ? 1 : 0))
        .limit(MAX_HIT_COUNT)
        .mapToLong(FeatureHit::encode)
        .toArray();
  }

  private boolean isCommon(FeatureHit hit) {
    return knownBefore.test(new FeatureHit(hit.signal(), hit.hash(), 0, 0, 0).toLevelFeature());
  }
}
