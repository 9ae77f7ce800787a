package io.crashpoint.scenario.step;

/** What a node is doing when it makes a storage call. */
public enum Phase {
  /** From its start until its recovery has finished. */
  RECOVERY,
  /** From the first chunk of a peer's snapshot through the first storage call after the install. */
  INSTALL,
  LEADER,
  FOLLOWER,
  /** From the request for a clean stop until the process exits. */
  STOP
}
