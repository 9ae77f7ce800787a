package io.crashpoint.explorer;

import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.Fault;

/**
 * A fault that a later run may add to the schedule in which it was found.
 *
 * @param stepIndex the step during which the fault's storage call is made
 */
public record CorpusCandidate(StateKey stateKey, Fault fault, int stepIndex) {
  /** Marks a required crash that leaves the disk of an earlier one, after the same promises. */
  public static final StateKey REPEATED_DISK = new StateKey(3, 0);

  /** Returns a candidate that is run whatever the campaign has seen. */
  public static CorpusCandidate createRequired(Fault fault, int stepIndex) {
    return new CorpusCandidate(StateKey.NONE, fault, stepIndex);
  }

  /** Returns whether this delays a recovery of a sweep; one run is made for each state key. */
  public boolean isRecoveryDelay() {
    return fault.effect().kind() == FaultKind.SLOW_CALL;
  }

  public boolean isRequired() {
    return stateKey.equals(StateKey.NONE) || stateKey.equals(REPEATED_DISK);
  }
}
