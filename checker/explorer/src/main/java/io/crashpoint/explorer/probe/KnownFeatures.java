package io.crashpoint.explorer.probe;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.SearchState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The features that one run knows: those of earlier runs, and those that it reports. */
public final class KnownFeatures {
  private final SearchState state;
  private final Set<Feature> addedFeatures = new LinkedHashSet<>();

  public KnownFeatures(SearchState state) {
    this.state = state;
  }

  public boolean containsFeature(Feature feature) {
    return state.isKnown(feature) || addedFeatures.contains(feature);
  }

  /** Adds {@code feature}, and returns whether it is new. */
  public boolean addFeature(Feature feature) {
    return !state.isKnown(feature) && addedFeatures.add(feature);
  }

  /** Returns how many earlier runs reported {@code feature}. */
  public int getCount(Feature feature) {
    return state.getCount(feature);
  }

  /** Reports {@code feature} even if it is known, and returns whether this run had not yet. */
  public boolean reportFeature(Feature feature) {
    return addedFeatures.add(feature);
  }

  public List<Feature> listAddedFeatures() {
    return List.copyOf(addedFeatures);
  }
}
