package io.crashpoint.model;

/** The outcome of a validation, a run or a campaign. */
public enum Verdict {
  PASS,
  VIOLATION,
  INCONCLUSIVE,
  ERROR
}
