package io.crashpoint.raft;

import java.util.List;
import java.util.UUID;

/**
 * An immutable message between two nodes.
 *
 * @param clusterId the sender's cluster
 * @param term the sender's current term, which is durable; a pre-vote asks about {@code term + 1}
 * @param senderStamp the sender's storage stamp
 * @param receiverStamp the newest stamp of the receiver that the sender knows
 * @param senderStatus the sender's status when it created {@code body}
 */
public record Message(
    UUID clusterId,
    int senderId,
    int receiverId,
    long term,
    StorageStamp senderStamp,
    StorageStamp receiverStamp,
    StorageStatus senderStatus,
    Body body) {

  /** The part of a message that depends on its type. */
  public sealed interface Body {}

  /**
   * Asks for a vote.
   *
   * @param leadershipTransfer whether the leader ordered this election, so voters that still hear
   *     from it take part
   */
  public record VoteRequest(
      boolean preVote, boolean leadershipTransfer, long lastIndex, long lastTerm) implements Body {}

  /**
   * Answers a {@link VoteRequest}. A lost voter never grants: it responds only if it otherwise
   * would have, and refuses by silence.
   */
  public record VoteResponse(boolean preVote, boolean granted) implements Body {}

  /**
   * Replicates {@code entries}; without entries it is a heartbeat.
   *
   * @param matchIndex the highest index that the receiver acknowledged in this term
   * @param readRound echoed by the receiver to confirm leadership for linearizable reads
   * @param caughtUp whether the receiver's incarnation in {@code receiverStamp} is confirmed
   * @param initialVoters the voters at index 0 if {@code previousIndex} is 0, otherwise empty
   */
  public record AppendRequest(
      long previousIndex,
      long previousTerm,
      List<LogEntry> entries,
      long commitIndex,
      long matchIndex,
      long readRound,
      boolean caughtUp,
      NodeSet initialVoters)
      implements Body {}

  /** Promises that the sender durably holds the leader's history through {@code matchIndex}. */
  public record AppendAccepted(long matchIndex, long readRound) implements Body {}

  /**
   * Reports a log mismatch at {@code previousIndex}, or a stale term.
   *
   * @param hintIndex the previous index that the leader should try next
   */
  public record AppendRejected(long previousIndex, long hintIndex, long readRound)
      implements Body {}

  /**
   * One block of a snapshot. An {@link AppendAccepted} answers the last one after the install.
   *
   * @param metadata with only the last of its terms, unless {@code offset} is 0
   * @param checksum the CRC-32C of {@code data}, carried from the sender's file to the receiver's
   */
  public record SnapshotChunk(
      SnapshotMetadata metadata, long offset, byte[] data, int checksum, boolean last)
      implements Body {}

  /** Asks for the chunk at {@code nextOffset}. It promises nothing about durability. */
  public record ChunkRequest(long snapshotIndex, long nextOffset) implements Body {}

  /** Orders the receiver to start an election now. */
  public record TimeoutNow() implements Body {}

  /** Carries only the two stamps: announces a new one, or answers an outdated one. */
  public record StampNotice() implements Body {}
}
