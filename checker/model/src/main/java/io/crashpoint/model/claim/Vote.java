package io.crashpoint.model.claim;

import io.crashpoint.trace.NodeSet;

/** A term, and the candidate voted for in it or {@link NodeSet#NO_NODE}. */
public record Vote(long term, int candidate) {
  public static final Vote NONE = new Vote(0, NodeSet.NO_NODE);

  /** Returns whether a node that holds this vote still satisfies {@code earlier}. */
  public boolean coversVote(Vote earlier) {
    return term > earlier.term
        || (term == earlier.term
            && (earlier.candidate == NodeSet.NO_NODE || candidate == earlier.candidate));
  }

  @Override
  public String toString() {
    return "term "
        + term
        + " with "
        + (candidate == NodeSet.NO_NODE
            ? "no vote"
            : "a vote for " + NodeSet.formatNode(candidate));
  }
}
