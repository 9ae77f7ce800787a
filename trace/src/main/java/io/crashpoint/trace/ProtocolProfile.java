package io.crashpoint.trace;

/**
 * The legal design choices that a library declares. The model checks each library against its own
 * profile.
 *
 * @param durableVoteRequests whether a vote request promises that the candidate's term and own vote
 *     are durable
 */
public record ProtocolProfile(
    MembershipChange membershipChange,
    ConfigurationEffect configurationEffect,
    CommitQuorum commitQuorum,
    boolean durableVoteRequests) {
  /** Joint consensus, effective on append, with majority quorums. */
  public static final ProtocolProfile JOINT_CONSENSUS =
      new ProtocolProfile(
          MembershipChange.JOINT, ConfigurationEffect.ON_APPEND, CommitQuorum.MAJORITY, true);

  /** How the voter set may change in one entry. */
  public enum MembershipChange {
    /** Through a joint configuration, or by one server. */
    JOINT,
    /** Only by one server. */
    SINGLE_SERVER
  }

  /** When a configuration entry comes into force on a node. */
  public enum ConfigurationEffect {
    /** As soon as it is in the log, committed or not. */
    ON_APPEND,
    /** When the node applies it. */
    ON_APPLY
  }

  /** How many voters must hold an entry before it commits. */
  public enum CommitQuorum {
    /** A majority of each voter set. */
    MAJORITY,
    /**
     * Half of an even number of at least four voters while no change is pending; otherwise a
     * majority.
     */
    HALF_OF_EVEN
  }
}
