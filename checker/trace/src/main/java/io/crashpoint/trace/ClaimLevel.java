package io.crashpoint.trace;

/**
 * How much an adapter reports of its library. Each level includes the lower ones and turns on more
 * rules. The checker ignores claims above the declared level, except {@link Event.SnapshotSaved}.
 */
public enum ClaimLevel {
  /**
   * The adapter starts servers and performs client operations. No rule needs a log index, and the
   * history of the clients is checked for linearizability.
   */
  CLIENTS("the results of client operations"),

  /**
   * The adapter starts nodes, carries their messages, submits commands, drives the state machine
   * and reports each {@link RecoveredState}. The checker finds the leader by trial writes.
   */
  STATE_MACHINE("the state machine and each recovered state"),
  /** It also reports {@link Event.BecameLeader} and {@link Event.SteppedDown}. */
  LEADERS("BecameLeader and SteppedDown"),
  /** It also reports {@link Event.ConfigurationApplied}, so scenarios may change the voters. */
  VOTERS("ConfigurationApplied"),
  /**
   * It also decodes each {@link Message}. A granted vote or an acknowledgement is then a promise
   * that every later recovery must keep.
   */
  MESSAGES("the protocol meaning of each message"),
  /** It reports every {@link Event.Claim}, except {@link Event.ConfigurationApplied}. */
  LOG("each append, truncation, sync, commit and snapshot");

  private final String addedClaims;

  ClaimLevel(String addedClaims) {
    this.addedClaims = addedClaims;
  }

  /** Returns whether this level is {@code other} or a higher one. */
  public boolean includes(ClaimLevel other) {
    return compareTo(other) >= 0;
  }

  /** Returns what this level reports beyond the previous one, as a noun phrase. */
  public String getAddedClaims() {
    return addedClaims;
  }
}
