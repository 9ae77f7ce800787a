package io.crashpoint.explorer;

import io.crashpoint.trace.Digests;
import java.util.List;

/**
 * A run's first hit of a feature that guides mutation. Runs do not report every hit: each draws a
 * {@code level} for the feature, where a level is half as likely as the one below, and reports only
 * a level that is new to the campaign. So a feature with n known levels has had about 2^n hits.
 *
 * @param hash identifies the feature within its {@code signal}; the lowest 36 bits are kept
 * @param stepIndex the step of the hit, at most {@link #MAX_STEP_INDEX}
 * @param node the node that hit the feature
 */
public record FeatureHit(Signal signal, long hash, int level, int stepIndex, int node) {
  /** The source of a feature. An encoded hit has room for 4. */
  public enum Signal {
    /** A node's latest protocol events, and its state in the model. */
    MODEL_STATE,
    /** One direction of a branch in the library. */
    BRANCH,
    /** The relation between the operands of a comparison in the library. */
    COMPARISON
  }

  public static final int MAX_LEVEL = 15;
  public static final int MAX_STEP_INDEX = (1 << 16) - 1;
  private static final int HASH_BIT_COUNT = 36;
  private static final List<Signal> SIGNALS = List.of(Signal.values());

  public FeatureHit {
    hash &= (1L << HASH_BIT_COUNT) - 1;
  }

  public static FeatureHit decode(long encoded) {
    return new FeatureHit(
        SIGNALS.get((int) (encoded >>> 62)),
        encoded,
        (int) (encoded >>> 58) & MAX_LEVEL,
        (int) (encoded >>> 42) & MAX_STEP_INDEX,
        (int) (encoded >>> HASH_BIT_COUNT) & 63);
  }

  public long encode() {
    return (long) signal.ordinal() << 62
        | (long) level << 58
        | (long) stepIndex << 42
        | (long) node << HASH_BIT_COUNT
        | hash;
  }

  /** Returns the feature that says that the campaign has counted a hit at this level. */
  public Feature toLevelFeature() {
    return new Feature(
        Feature.Kind.HIT_LEVEL, Digests.combine(hash, level << 2 | signal.ordinal()));
  }
}
