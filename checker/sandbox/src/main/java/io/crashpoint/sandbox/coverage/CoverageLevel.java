package io.crashpoint.sandbox.coverage;

/** Which {@link CoverageSite sites} of a library get a probe. */
public enum CoverageLevel {
  NONE,
  /** Handlers, storage calls, and the branches of recovery code. */
  SEARCH,
  /**
   * Also every other branch, the entry of every method, switches and handlers of Throwable. The
   * adapter gets {@link LibraryCoverage#addPathProbes path probes}.
   */
  FULL
}
