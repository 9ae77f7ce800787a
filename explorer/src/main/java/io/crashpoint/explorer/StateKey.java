package io.crashpoint.explorer;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/**
 * Identifies the outcome of a fault.
 *
 * @param classHash groups similar outcomes; the class with the fewest runs is run next
 * @param stateHash distinguishes the outcomes of a class; each new value gets a guided run
 */
public record StateKey(long classHash, long stateHash) {
  /** The state key of a fault that is run whatever the campaign has seen. */
  public static final StateKey NONE = new StateKey(0, 0);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static StateKey decode(long[] hashes) {
    return hashes.length == 0 ? NONE : new StateKey(hashes[0], hashes[1]);
  }

  /** Returns the form in a ledger's results: empty for {@link #NONE}, otherwise both hashes. */
  @JsonValue
  long[] encode() {
    return equals(NONE) ? new long[0] : new long[] {classHash, stateHash};
  }

  public Feature toFeature() {
    return new Feature(Feature.Kind.STATE_KEY, stateHash);
  }
}
