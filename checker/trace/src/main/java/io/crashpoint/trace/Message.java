package io.crashpoint.trace;

/**
 * The protocol meaning of a message, decoded by the adapter from what is really sent.
 *
 * @param term the term that the message carries
 * @param index see {@link Kind}; 0 where it has no meaning
 * @param logTerm the term of the entry at {@code index}; 0 if the message does not carry it
 * @param success whether a response grants or accepts
 */
public record Message(Kind kind, long term, long index, long logTerm, boolean success) {
  /** The kinds of message that the model tells apart. */
  public enum Kind {
    /** Asks whether the receiver would vote; it changes no term. */
    PRE_VOTE_REQUEST,
    /** Answers a pre-vote request; it promises nothing. */
    PRE_VOTE_RESPONSE,
    /** {@code index} is the candidate's last index. */
    VOTE_REQUEST,
    /**
     * With {@code success}, promises that the sender's vote for the receiver is durable. Where a
     * coordinator chooses the leader by the votes, {@code index} is the sender's last index.
     */
    VOTE_RESPONSE,
    /** {@code index} is the last entry carried. Also the reply to a fetch that carries entries. */
    APPEND_REQUEST,
    /**
     * With {@code success}, acknowledges that the leader's log through {@code index} is durable on
     * the sender.
     */
    APPEND_RESPONSE,
    /** Carries no entries. */
    HEARTBEAT,
    /** Acknowledges no entries. */
    HEARTBEAT_RESPONSE,
    /** Pull replication: acknowledges that the sender's log through {@code index} is durable. */
    FETCH_REQUEST,
    /** A part of the snapshot that ends at {@code index}. */
    SNAPSHOT_CHUNK,
    /**
     * With {@code success}, acknowledges like {@link #APPEND_RESPONSE}; without, only reports
     * progress or requests a chunk.
     */
    SNAPSHOT_RESPONSE,
    /** A message that promises nothing. */
    OTHER
  }
}
