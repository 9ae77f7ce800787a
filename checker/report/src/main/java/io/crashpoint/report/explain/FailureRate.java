package io.crashpoint.report.explain;

import io.crashpoint.report.Formats;

/** Of {@code runCount} runs with independent random draws, those that showed a finding. */
public record FailureRate(int failureCount, int runCount) {
  public static final FailureRate EMPTY = new FailureRate(0, 0);

  /** The chance that a factor without any effect is called needed. */
  private static final double MAX_P_VALUE = 0.001;

  /** Whether a finding needs a factor, in the order of the report. */
  public enum Necessity {
    NEEDED,
    UNDECIDED,
    NOT_NEEDED
  }

  public FailureRate addRun(boolean failed) {
    return new FailureRate(failureCount + (failed ? 1 : 0), runCount + 1);
  }

  public double getShare() {
    return runCount == 0 ? 0 : (double) failureCount / runCount;
  }

  /** Compares this rate, measured with a factor, to the rate {@code without} it. */
  public Necessity decideNecessity(FailureRate without) {
    if (without.failureCount > 0) {
      return Necessity.NOT_NEEDED;
    }
    // Fisher's exact test: the chance that all failures fall on this sample.
    double pValue = 1;
    for (int index = 0; index < failureCount; index++) {
      pValue *= (double) (runCount - index) / (runCount + without.runCount - index);
    }
    return pValue < MAX_P_VALUE ? Necessity.NEEDED : Necessity.UNDECIDED;
  }

  /** Returns a text such as "3 of 40". */
  public String formatCounts() {
    return Formats.formatNumber(failureCount) + " of " + Formats.formatNumber(runCount);
  }
}
