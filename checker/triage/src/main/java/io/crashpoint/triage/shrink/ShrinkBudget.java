package io.crashpoint.triage.shrink;

import io.crashpoint.simulator.recording.RunStatistics;

/** Bounds the trials of a {@link Shrinker}, in the units of {@link RunStatistics#getWork}. */
public enum ShrinkBudget {
  /** About one CPU second. */
  BRIEF(3_000_000, 2, 1_000_000, 500_000),

  /** About eight CPU seconds. */
  FULL(20_000_000, 6, 3_000_000, 4_000_000);

  final long maxWork;

  /** The budget is at least the work of this many runs of the example. */
  final int minTrialCount;

  /** The last edits decide what faults a report names, so they have work of their own. */
  final long maxFaultSimplificationWork;

  final long maxSwitchRemovalWork;

  ShrinkBudget(
      long maxWork, int minTrialCount, long maxFaultSimplificationWork, long maxSwitchRemovalWork) {
    this.maxWork = maxWork;
    this.minTrialCount = minTrialCount;
    this.maxFaultSimplificationWork = maxFaultSimplificationWork;
    this.maxSwitchRemovalWork = maxSwitchRemovalWork;
  }
}
