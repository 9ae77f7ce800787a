package io.crashpoint.model.state;

import io.crashpoint.model.claim.Vote;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The votes that a node cast and received, and the terms that it has heard of. */
public final class VoteState {
  /** A peer's first vote request of a term, and what this node had to keep when it arrived. */
  public record Request(Message message, Entry requiredDurable) {}

  public @Nullable Vote durable;

  /** The last durable vote that the node replaced with the leader of its term. */
  public @Nullable Vote replaced;

  /** The candidate that the node voted for in each term. */
  public final Map<Long, Integer> candidatesByTerm = new HashMap<>();

  public final @Nullable Request[] requests = new Request[NodeSet.MAX_NODE_COUNT];

  /** For each peer, the highest term in which it was seen to request this node's vote. */
  public final long[] requestedTerms = new long[NodeSet.MAX_NODE_COUNT];

  /** The nodes whose votes for this node arrived in {@link #grantTerm}. */
  public long grants;

  public long grantTerm;

  /**
   * Whether a message or a gap may have given the incarnation a command without a recorded call.
   */
  public boolean commandMayBeForwarded;

  /** The highest term in a received message; {@link Long#MAX_VALUE} if unknown. */
  public long receivedTerm;

  /** The same, of the recorded messages only. */
  public long observedReceivedTerm;

  /** The highest {@link #receivedTerm} of the incarnations that ended since the last recovery. */
  public long previousReceivedTerm;

  /** The highest term in a received message that may name a leader, in any incarnation. */
  public long leaderMessageTerm;
}
