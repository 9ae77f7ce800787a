package io.crashpoint.report;

import io.crashpoint.model.Verdict;

/**
 * One piece of evidence that a campaign tested what it should.
 *
 * @param verdict inconclusive or error if the campaign cannot count as a pass because of it
 */
public record Check(String name, Verdict verdict, String detail) {
  /** Returns a check that makes the campaign incomplete unless it is {@code satisfied}. */
  public static Check createRequirement(String name, boolean satisfied, String detail) {
    return new Check(name, satisfied ? Verdict.PASS : Verdict.INCONCLUSIVE, detail);
  }

  public String getLabel() {
    return switch (verdict) {
      case PASS -> "ok";
      case INCONCLUSIVE, PARTIAL_PASS -> "incomplete";
      case VIOLATION, KNOWN_VIOLATIONS, ERROR -> "error";
    };
  }
}
