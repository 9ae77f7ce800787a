package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.NodeSet;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Majority arithmetic. A joint configuration needs a majority of both voter sets (4.3). */
final class Quorum {
  private Quorum() {}

  /** Returns the highest value that a quorum has reached, given each voter's value. */
  static long computeAgreedValue(Configuration configuration, IntToLongFunction valueOfVoter) {
    long value = computeMajorityValue(configuration.voters(), valueOfVoter);
    return configuration.isJoint()
        ? Math.min(value, computeMajorityValue(configuration.outgoingVoters(), valueOfVoter))
        : value;
  }

  private static long computeMajorityValue(NodeSet voters, IntToLongFunction valueOfVoter) {
    long[] values = new long[voters.getSize()];
    for (int position = 0; position < values.length; position++) {
      values[position] = valueOfVoter.applyAsLong(voters.getNodeId(position));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
