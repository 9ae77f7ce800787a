package io.crashpoint.explorer;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.crashpoint.scenario.step.Fault;

/**
 * A fault that a later run may add to the schedule in which it was found.
 *
 * @param stepIndex the step during which the fault's storage call is made
 */
public record CorpusCandidate(
    @JsonProperty("signatures") Signature signature, Fault fault, int stepIndex) {
  /** Returns a candidate that is run whatever the campaign has seen. */
  public static CorpusCandidate createRequired(Fault fault, int stepIndex) {
    return new CorpusCandidate(Signature.NONE, fault, stepIndex);
  }

  public boolean isRequired() {
    return signature.equals(Signature.NONE);
  }
}
