package io.crashpoint.model.state;

import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The votes that a node cast and received, and the terms that it has heard of. */
public final class VoteState {
  /** A peer's first vote request of a term, and what this node owed when it arrived. */
  public record Request(Message message, Entry owed) {}

  public @Nullable Vote durable;

  /** The candidate that the node voted for in each term. */
  public final Map<Long, Integer> candidatesByTerm = new HashMap<>();

  public final @Nullable Request[] requests = new Request[NodeSet.MAX_NODE_COUNT];

  /** For each peer, the highest term in which it was seen to request this node's vote. */
  public final long[] requestedTerms = new long[NodeSet.MAX_NODE_COUNT];

  /** The nodes whose votes for this node arrived in {@link #grantTerm}. */
  public long grants;

  public long grantTerm;

  /** The highest term in a received message; {@link Long#MAX_VALUE} if unknown. */
  public long receivedTerm;

  /** The highest term in a received message that may name a leader, in any incarnation. */
  public long leaderMessageTerm;
}
