package io.crashpoint.target.optional;

/**
 * An operator's requests to a leader. Voter changes are requested from {@code ClaimLevel.VOTERS}
 * on; the others need the capability {@code LEARNERS} or {@code LEADERSHIP_TRANSFER}.
 */
public interface MembershipOperations {
  /**
   * Asks a leader to make progress towards the {@link io.crashpoint.trace.NodeSet} {@code voters}.
   * The request may be refused, or take only one single-server step: it is repeated until the
   * voters match.
   */
  default void changeVoters(long voters) {}

  /** Asks a leader to add {@code node} as a member without a vote. The request may be refused. */
  default void addLearner(int node) {}

  /** Asks a leader to remove the learner {@code node}. The request may be refused. */
  default void removeLearner(int node) {}

  /** Asks a leader to hand over to {@code successor}. The request may be ignored. */
  default void transferLeadership(int successor) {}
}
