package io.crashpoint.explorer;

/**
 * Identifies the outcome of a fault.
 *
 * @param classHash groups similar outcomes; the class with the fewest runs is run next
 * @param stateHash distinguishes the outcomes of a class; each new value gets a guided run
 */
public record StateKey(long classHash, long stateHash) {
  /** The state key of a fault that is run whatever the campaign has seen. */
  public static final StateKey NONE = new StateKey(0, 0);

  public Feature toFeature() {
    return new Feature(Feature.Kind.STATE_KEY, stateHash);
  }
}
