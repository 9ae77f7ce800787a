package io.crashpoint.target;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;
import java.util.concurrent.CompletionStage;

/** Receives what an adapter observes of its library. */
public interface NodeObserver {
  /** Reports {@code claim}, before any message or storage call that depends on it. */
  void reportClaim(Event.Claim claim);

  /**
   * Reports that recovery has finished, before the node votes, acknowledges or serves. The adapter
   * reads {@code state} back through the library, with {@link KeyValueStateMachine#getDigest} after
   * the snapshot was loaded.
   */
  void reportRecovered(RecoveredState state);

  /** Reports that the library stopped itself. The incarnation ends. */
  void reportFailure(Throwable cause);

  /**
   * Reports a call of the library's method {@code name}, whose {@code outcome} the library promises
   * to complete, normally or not: once faults have ended, and before a clean stop ends.
   */
  default void reportRequest(String name, CompletionStage<?> outcome) {}

  /**
   * Reports whether this incarnation counts in a bare majority, as it does by default. {@link
   * Capability#PROGRESS_WITH_MAJORITY} is required only of a majority of such nodes.
   */
  default void reportQuorumEligibility(boolean eligible) {}

  /**
   * Reports that the library told its caller that the change to {@code voters} has taken effect.
   */
  default void reportVoterChange(long voters) {}
}
