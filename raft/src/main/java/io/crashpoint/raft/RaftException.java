package io.crashpoint.raft;

/** Why a request failed. It is an expected outcome, so it has no stack trace. */
public final class RaftException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Only {@link #OUTCOME_UNKNOWN} leaves it open whether the request took effect. */
  public enum Reason {
    /** This node is not the leader, or is transferring leadership. */
    NOT_LEADER,
    /** This node is recovering or stopped. */
    UNAVAILABLE,
    /** The request is invalid, conflicts with one in progress, or exceeds a queue limit. */
    REJECTED,
    /**
     * A voter change timed out and was rolled back, or a transfer did before it ordered an
     * election.
     */
    ABANDONED,
    /**
     * The node lost leadership or stopped after it accepted the request, or the successor in a
     * transfer may still start its election.
     */
    OUTCOME_UNKNOWN
  }

  private final Reason reason;
  private final int leaderId;

  public RaftException(Reason reason, int leaderId, String message) {
    super(message, null, false, false);
    this.reason = reason;
    this.leaderId = leaderId;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns the leader that the node knew of, or {@link RaftNode#NO_NODE}. */
  public int getLeaderId() {
    return leaderId;
  }
}
