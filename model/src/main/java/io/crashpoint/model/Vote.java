package io.crashpoint.model;

import io.crashpoint.trace.NodeSet;

/** A term, and the candidate voted for in it or {@link NodeSet#NO_NODE}. */
record Vote(long term, int candidate) {
  static final Vote NONE = new Vote(0, NodeSet.NO_NODE);

  /** Returns whether a node that holds this vote still honours {@code earlier}. */
  boolean covers(Vote earlier) {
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
