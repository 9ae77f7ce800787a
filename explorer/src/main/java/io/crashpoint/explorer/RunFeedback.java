package io.crashpoint.explorer;

/**
 * What the planner needs to derive further runs from a passing one.
 *
 * @param enlargeable whether the run is small, and its cost at full size is bounded
 * @param hits the {@link FeatureHit#encode} of each hit that the campaign had not counted
 * @param faultSteps for each fault of the result's seed, the step in which it was injected
 * @param siteKeys the keys of the new {@link Feature.Kind#LIBRARY_SITE} features. No digest holds
 *     them, because a library's static caches make them depend on the process's earlier runs
 */
public record RunFeedback(boolean enlargeable, long[] hits, int[] faultSteps, long[] siteKeys) {
  public static final RunFeedback NONE =
      new RunFeedback(false, new long[0], new int[0], new long[0]);
}
