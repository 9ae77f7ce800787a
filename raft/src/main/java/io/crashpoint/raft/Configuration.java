package io.crashpoint.raft;

/**
 * The members of a group. A configuration takes effect when it is appended, committed or not.
 *
 * @param voters the voter set; in a joint configuration, the incoming one
 * @param outgoingVoters the previous voter set in a joint configuration, otherwise empty
 * @param learners members that receive the log and count in no quorum
 */
public record Configuration(NodeSet voters, NodeSet outgoingVoters, NodeSet learners) {
  public Configuration {
    if (voters.isEmpty()) {
      throw new IllegalArgumentException("voters is empty");
    }
    if (!learners.withoutAll(voters).withoutAll(outgoingVoters).equals(learners)) {
      throw new IllegalArgumentException(
          "learners " + learners + " overlap voters " + voters.withAll(outgoingVoters));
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

  public NodeSet getMembers() {
    return voters.withAll(outgoingVoters).withAll(learners);
  }

  public Configuration withLearners(NodeSet newLearners) {
    return new Configuration(voters, outgoingVoters, newLearners);
  }
}
