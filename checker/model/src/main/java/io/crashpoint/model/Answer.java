package io.crashpoint.model;

/** The answer to "is the data right?" or "is the voter set right?". */
public enum Answer {
  CORRECT,
  INCORRECT,
  UNKNOWN
}
