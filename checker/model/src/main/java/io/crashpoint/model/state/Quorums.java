package io.crashpoint.model.state;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Quorum arithmetic on node sets. */
public final class Quorums {
  private Quorums() {}

  /** Returns whether {@code nodes} hold a majority of every voter set of {@code configuration}. */
  public static boolean isMajority(Configuration configuration, long nodes) {
    return countMissingVoters(configuration, nodes) == 0;
  }

  /** Returns a lower bound of the number of voters that {@code nodes} lack for a majority. */
  public static int countMissingVoters(Configuration configuration, long nodes) {
    int missingCount = countMissingVoters(configuration.voters(), nodes);
    return configuration.outgoingVoters() == 0
        ? missingCount
        : Math.max(missingCount, countMissingVoters(configuration.outgoingVoters(), nodes));
  }

  private static int countMissingVoters(long voters, long nodes) {
    return Math.max(0, Long.bitCount(voters) / 2 + 1 - Long.bitCount(voters & nodes));
  }

  /** Returns the nodes that {@code configuration} has in a voter set of two. */
  public static long getPairedVoters(Configuration configuration) {
    return (Long.bitCount(configuration.voters()) == 2 ? configuration.voters() : 0)
        | (Long.bitCount(configuration.outgoingVoters()) == 2 ? configuration.outgoingVoters() : 0);
  }

  /** Returns whether {@code nodes} hold half of an even number of at least four voters. */
  public static boolean isHalfOfEven(Configuration configuration, long nodes) {
    int voterCount = Long.bitCount(configuration.voters());
    return configuration.outgoingVoters() == 0
        && voterCount >= 4
        && 2 * Long.bitCount(configuration.voters() & nodes) == voterCount;
  }

  /**
   * Returns the configurations without outgoing voters that one change separates from {@code
   * configuration}. The quorums of an adjacent joint one are quorums of {@code configuration} too.
   */
  public static List<Configuration> listAdjacentConfigurations(Configuration configuration) {
    LongStream voterSets =
        configuration.outgoingVoters() != 0
            ? LongStream.of(configuration.voters(), configuration.outgoingVoters())
            : IntStream.range(0, NodeSet.MAX_NODE_COUNT)
                .mapToLong(node -> configuration.voters() ^ NodeSet.createSingleton(node));
    return voterSets.mapToObj(voters -> new Configuration(voters, 0, 0)).toList();
  }
}
