package io.crashpoint.model;

/** The answer to "is the data right?" or "is the voter set right?". */
public enum Answer {
  CORRECT,
  INCORRECT,
  UNKNOWN;

  /** Returns the answer for two recoveries together. */
  public Answer combineWith(Answer other) {
    return this == INCORRECT || other == CORRECT ? this : other;
  }
}
