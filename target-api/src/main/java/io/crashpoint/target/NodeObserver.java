package io.crashpoint.target;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;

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
}
