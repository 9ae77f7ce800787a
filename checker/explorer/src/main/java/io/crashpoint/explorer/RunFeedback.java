package io.crashpoint.explorer;

/**
 * What a run reports beside its verdict and its features.
 *
 * @param scalable whether the run is small and passed, and its cost at full size is bounded
 * @param siteKeys the keys of the new {@link Feature.Kind#LIBRARY_SITE} features. No digest or plan
 *     depends on them, because a library's static caches tie them to the process's earlier runs
 * @param sequenceKeys the keys of the new {@link Feature.Kind#EVENT_SEQUENCE} features
 * @param work the counted cost of the run and its probes, in units of about a microsecond
 */
public record RunFeedback(boolean scalable, long[] siteKeys, long[] sequenceKeys, long work) {
  public static final RunFeedback NONE = new RunFeedback(false, new long[0], new long[0], 0);
}
