package io.crashpoint.raft.internal;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.NodeSet;

/**
 * A group has one voter for life, or always at least three. An old copy of a former only voter
 * would lead alone, and so would one of a former pair beside an empty disk. A pair of an earlier
 * release runs, and may grow.
 */
public final class VoterSetRules {
  private static final int MIN_VOTER_COUNT = 3;

  private VoterSetRules() {}

  /** A spare may name two {@code initialVoters}, since its group may be of an earlier release. */
  public static void verifyInitialVoters(int nodeId, NodeSet initialVoters) {
    if (initialVoters.getSize() == 2 && initialVoters.contains(nodeId)) {
      throw new IllegalArgumentException(
          "initialVoters is "
              + initialVoters
              + ", expected 1 voter or at least "
              + MIN_VOTER_COUNT);
    }
  }

  /** Returns {@code current} with other voters, or throws {@link IllegalArgumentException}. */
  public static Configuration replaceVoters(Configuration current, NodeSet voters) {
    if (voters.equals(current.voters())) {
      return current;
    }
    if (current.voters().getSize() == 1) {
      throw new IllegalArgumentException(
          "a group of one voter keeps it for life; restore a backup to create a group with other voters");
    }
    if (voters.getSize() < MIN_VOTER_COUNT) {
      throw new IllegalArgumentException(
          "the change leaves "
              + voters.getSize()
              + " voters, expected at least "
              + MIN_VOTER_COUNT);
    }
    return new Configuration(voters, NodeSet.EMPTY, current.learners().withoutAll(voters));
  }
}
