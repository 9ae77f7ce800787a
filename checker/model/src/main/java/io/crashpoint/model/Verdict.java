package io.crashpoint.model;

/** The outcome of a validation, a run or a campaign. */
public enum Verdict {
  PASS,
  VIOLATION,
  INCONCLUSIVE,
  ERROR,
  /** Only a campaign has it: runs violated, every finding is muted, and nothing else is wrong. */
  KNOWN_VIOLATIONS,
  /** Nothing violates, but events may be missing, so some checks were not exact. */
  PARTIAL_PASS
}
