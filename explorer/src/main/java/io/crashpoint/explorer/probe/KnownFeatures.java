package io.crashpoint.explorer.probe;

import io.crashpoint.explorer.Feature;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The features that one run knows: the campaign's as of the run's round, and those that it adds.
 */
public final class KnownFeatures {
  private final Predicate<Feature> knownBefore;
  private final Set<Feature> addedFeatures = new LinkedHashSet<>();

  public KnownFeatures(Predicate<Feature> knownBefore) {
    this.knownBefore = knownBefore;
  }

  public boolean containsFeature(Feature feature) {
    return knownBefore.test(feature) || addedFeatures.contains(feature);
  }

  /** Adds {@code feature}, and returns whether it is new. */
  public boolean addFeature(Feature feature) {
    return !knownBefore.test(feature) && addedFeatures.add(feature);
  }

  public List<Feature> listAddedFeatures() {
    return List.copyOf(addedFeatures);
  }
}
