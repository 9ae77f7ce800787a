package io.crashpoint.explorer.plan;

import com.dynatrace.hash4j.distinctcount.MartingaleEstimator;
import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.Feature;
import io.crashpoint.trace.Digests;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the {@link CoverageMap}, which every worker copies. Crash contexts and signatures keep
 * arriving for as long as a campaign runs, so the map takes only the first of each kind. Later ones
 * go through a sketch of fixed size, whose state changes only for a key that it has not seen.
 */
final class CoverageLimit {
  static final int MAX_KEY_COUNT = 1_000_000;

  private static final List<Feature.Kind> LIMITED_KINDS =
      List.of(Feature.Kind.CRASH_CONTEXT, Feature.Kind.RECOVERY_CONTEXT, Feature.Kind.SIGNATURE);
  private static final int SKETCH_PRECISION = 20;

  /** The sample takes ever fewer of the new keys, so it restarts after this many. */
  private static final long MAX_SAMPLE_KEY_COUNT = 20_000_000;

  /** What {@link #addKey} did with a key. */
  enum Admission {
    /** The map has it already. */
    KNOWN,
    ADDED,
    /** The map is full, and the sample had not seen the key. */
    SAMPLED,
    /** The map is full, and the sample may have seen the key. */
    SKIPPED;

    boolean isNew() {
      return this == ADDED || this == SAMPLED;
    }
  }

  private record Sketch(UltraLogLog registers, MartingaleEstimator estimator) {
    Sketch() {
      this(UltraLogLog.create(SKETCH_PRECISION), new MartingaleEstimator());
    }

    /** Returns the increase of the estimated distinct count; 0 for a repeated {@code key}. */
    int addKey(long key) {
      long earlierCount = (long) estimator.getDistinctCountEstimate();
      registers.add(Digests.combine(key, 0), estimator);
      return (int) ((long) estimator.getDistinctCountEstimate() - earlierCount);
    }
  }

  private final CoverageMap coverage;
  private final int maxKeyCount;
  private final int[] keyCounts = new int[LIMITED_KINDS.size()];
  private @Nullable Sketch sample;
  private @Nullable Sketch states;

  CoverageLimit(CoverageMap coverage, int maxKeyCount) {
    this.coverage = coverage;
    this.maxKeyCount = maxKeyCount;
  }

  Admission addKey(int round, long key) {
    int kindIndex = LIMITED_KINDS.indexOf(Feature.getKind(key));
    if (kindIndex < 0 || keyCounts[kindIndex] < maxKeyCount) {
      if (!coverage.addKey(round, key)) {
        return Admission.KNOWN;
      }
      if (kindIndex >= 0) {
        keyCounts[kindIndex]++;
      }
      return Admission.ADDED;
    }
    if (coverage.isKnown(key, round)) {
      return Admission.KNOWN;
    }
    if (sample == null || sample.estimator().getDistinctCountEstimate() > MAX_SAMPLE_KEY_COUNT) {
      sample = new Sketch();
    }
    return sample.addKey(key) > 0 ? Admission.SAMPLED : Admission.SKIPPED;
  }

  /**
   * Returns how many recovered states {@code key} adds: exact until the map is full, then within
   * about 0.1% in sum.
   */
  int countStates(long key, Admission admission) {
    if (admission == Admission.KNOWN || admission == Admission.ADDED) {
      return admission == Admission.ADDED ? 1 : 0;
    }
    if (states == null) {
      states = new Sketch();
    }
    return states.addKey(key);
  }
}
