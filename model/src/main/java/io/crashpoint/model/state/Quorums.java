package io.crashpoint.model.state;

import io.crashpoint.trace.Configuration;

/** Quorum arithmetic on node sets. */
public final class Quorums {
  private Quorums() {}

  /** Returns whether {@code nodes} hold a majority of every voter set of {@code configuration}. */
  public static boolean isMajority(Configuration configuration, long nodes) {
    return isMajority(configuration.voters(), nodes)
        && (configuration.outgoingVoters() == 0
            || isMajority(configuration.outgoingVoters(), nodes));
  }

  /** Returns whether {@code nodes} hold half of an even number of at least four voters. */
  public static boolean isHalfOfEven(Configuration configuration, long nodes) {
    int voterCount = Long.bitCount(configuration.voters());
    return configuration.outgoingVoters() == 0
        && voterCount >= 4
        && 2 * Long.bitCount(configuration.voters() & nodes) == voterCount;
  }

  private static boolean isMajority(long voters, long nodes) {
    return 2 * Long.bitCount(voters & nodes) > Long.bitCount(voters);
  }
}
