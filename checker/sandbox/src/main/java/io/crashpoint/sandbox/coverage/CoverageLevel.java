package io.crashpoint.sandbox.coverage;

/** Which {@link CoverageSite sites} of a library get a probe. */
public enum CoverageLevel {
  NONE,
  /** Handlers, storage calls, and the branches of recovery code. */
  SEARCH,
  /** Also every other branch, and the entry of every method. */
  FULL
}
