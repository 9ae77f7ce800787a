package io.crashpoint.raft;

/**
 * The members of a group. A configuration takes effect when it is appended, committed or not.
 *
 * @param voters the voter set; in a joint configuration, the incoming one
 * @param outgoingVoters the previous voter set in a joint configuration, otherwise empty
 * @param learners members that receive the log and count in no quorum
 */
public record Configuration(NodeSet voters, NodeSet outgoingVoters, NodeSet learners) {
  /** The configuration of a node that lost its disk and has not heard from a leader yet. */
  public static final Configuration EMPTY = ofVoters(NodeSet.EMPTY);

  public Configuration {
    NodeSet allVoters = voters.withAll(outgoingVoters);
    if (allVoters.withAll(learners).getSize() != allVoters.getSize() + learners.getSize()) {
      throw new IllegalArgumentException("learners " + learners + " overlap voters " + allVoters);
    }
  }

  public static Configuration ofVoters(NodeSet voters) {
    return new Configuration(voters, NodeSet.EMPTY, NodeSet.EMPTY);
  }

  public boolean isJoint() {
    return !outgoingVoters.isEmpty();
  }

  public boolean isVoter(int nodeId) {
    return voters.contains(nodeId) || outgoingVoters.contains(nodeId);
  }

  public boolean isMember(int nodeId) {
    return isVoter(nodeId) || learners.contains(nodeId);
  }

  public NodeSet getMembers() {
    return voters.withAll(outgoingVoters).withAll(learners);
  }

  public Configuration withLearners(NodeSet newLearners) {
    return new Configuration(voters, outgoingVoters, newLearners);
  }
}
