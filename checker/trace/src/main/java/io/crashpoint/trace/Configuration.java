package io.crashpoint.trace;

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

  @Override
  public String toString() {
    String text = voters == 0 ? "none" : NodeSet.formatNodes(voters);
    if (outgoingVoters != 0) {
      text = "joint " + NodeSet.formatNodes(outgoingVoters) + " -> " + text;
    }
    return learners == 0 ? text : text + " (learners " + NodeSet.formatNodes(learners) + ")";
  }
}
