package io.crashpoint.explorer.feedback;

import io.crashpoint.explorer.Feature;
import io.crashpoint.sandbox.coverage.CoverageSite;
import io.crashpoint.trace.Digests;

/** The features that say what a campaign has executed of its library. */
public final class SiteFeatures {
  private static final int CRASHED = 2;

  private SiteFeatures() {}

  /** A run executed {@code site}, and jumped or not. Only a branch can be {@code taken}. */
  public static Feature createExecuted(CoverageSite site, boolean taken) {
    return createFeature(site.hash(), taken ? 1 : 0);
  }

  /** A run or a probe crashed a node at the storage call {@code site}. */
  public static Feature createCrashed(CoverageSite site) {
    return createFeature(site.hash(), CRASHED);
  }

  private static Feature createFeature(long hash, int variant) {
    return new Feature(Feature.Kind.LIBRARY_SITE, Digests.combine(hash, variant));
  }
}
