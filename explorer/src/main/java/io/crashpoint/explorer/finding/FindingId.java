package io.crashpoint.explorer.finding;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.model.Violation;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.trace.Digests;

/**
 * Names the symptom of a violation: its rule, and the way in which it was broken. Different bugs
 * can share one, so findings have the id of their {@link Cause}.
 */
public final class FindingId {
  private static final int DIGIT_COUNT = 6;

  private FindingId() {}

  static String formatCauseId(String kind, long keyHash, long codeHash) {
    return kind + "-" + formatHash(keyHash) + formatHash(codeHash);
  }

  /** Returns the part of a cause's id that depends on the behaviour alone, and not on the code. */
  public static String getSignature(String causeId) {
    return causeId.substring(0, Math.max(0, causeId.length() - DIGIT_COUNT));
  }

  /** Returns the id with the signature of {@code causeId} and {@code codeHash}. */
  public static String replaceCodeHash(String causeId, long codeHash) {
    return getSignature(causeId) + formatHash(codeHash);
  }

  private static String formatHash(long hash) {
    return RunResult.formatDigest(hash).substring(0, DIGIT_COUNT);
  }

  /**
   * Returns the id of {@code violation}; {@code failureSite} is that of a node's failure, or empty.
   */
  public static String compute(Violation violation, String failureSite) {
    long hash = Digests.combine(violation.cause().hashCode(), failureSite.hashCode());
    return violation.rule().getId() + "-" + formatHash(hash);
  }

  /** Returns the id of the violation in {@code outcome}, or an empty string. */
  public static String compute(RunOutcome outcome) {
    return outcome.violation() == null ? "" : compute(outcome.violation(), outcome.failureSite());
  }

  /** Returns whether {@code id} names a symptom, as the findings of release 0.1.0 do. */
  public static boolean isSymptomId(String id) {
    return id.matches("[a-z-]+-[0-9a-f]{6}");
  }

  /** Returns the feature that records {@code findingId} as reported. */
  public static Feature createFeature(String findingId) {
    return new Feature(Feature.Kind.FINDING, Digests.combine(-1, findingId.hashCode()));
  }
}
