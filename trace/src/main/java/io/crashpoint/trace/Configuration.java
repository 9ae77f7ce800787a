package io.crashpoint.trace;

import org.jspecify.annotations.Nullable;

/**
 * A cluster membership. Each component is a {@link NodeSet}.
 *
 * @param voters the voters; in a joint configuration, the incoming ones
 * @param outgoingVoters the previous voters of a joint configuration, otherwise empty
 * @param learners the members that receive entries and count in no quorum
 */
public record Configuration(long voters, long outgoingVoters, long learners) {
  /** The configuration of a node that has not joined a cluster. */
  public static final Configuration EMPTY = new Configuration(0, 0, 0);

  // Written out because the generated methods are slow until the optimizing compiler inlines them.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Configuration configuration
        && voters == configuration.voters
        && outgoingVoters == configuration.outgoingVoters
        && learners == configuration.learners;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * Long.hashCode(voters) + Long.hashCode(outgoingVoters))
        + Long.hashCode(learners);
  }

  @Override
  public String toString() {
    String text = voters == 0 ? "none" : NodeSet.formatNodes(voters);
    if (outgoingVoters != 0) {
      text = "joint " + NodeSet.formatNodes(outgoingVoters) + " -> " + text;
    }
    return learners == 0 ? text : text + " (learners " + NodeSet.formatNodes(learners) + ")";
  }
}
