package io.crashpoint.explorer;

/**
 * What the planner needs to derive further runs from a passing one.
 *
 * @param enlargeable whether the run is small, and its cost at full size is bounded
 * @param hits the {@link FeatureHit#encode} of each hit that the campaign had not counted
 * @param faultSteps for each fault of the result's seed, the step in which it was injected
 */
public record RunFeedback(boolean enlargeable, long[] hits, int[] faultSteps) {
  public static final RunFeedback NONE = new RunFeedback(false, new long[0], new int[0]);
}
