package io.crashpoint.simulator.network;

import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * When each link last carried each kind of message. It names the exchange that repeats in a stall.
 */
public final class TrafficLog {
  private static final int KIND_COUNT = Message.Kind.values().length;

  private final int nodeCount;
  private int groupId;

  /** By sender, receiver, kind and success: the virtual time of the last message, or 0. */
  private final long[] sentMicros;

  TrafficLog(int nodeCount) {
    this.nodeCount = nodeCount;
    sentMicros = new long[nodeCount * nodeCount * KIND_COUNT * 2];
  }

  void recordPacket(Packet packet, long timeMicros) {
    if (packet.groupId() == groupId) {
      recordMessage(packet.sender(), packet.receiver(), packet.message(), timeMicros);
    }
  }

  void recordMessage(int sender, int receiver, Message message, long timeMicros) {
    sentMicros[getIndex(sender, receiver, message.kind(), message.success())] = timeMicros;
  }

  /**
   * Describes what {@code candidates}, which have the newest log, asked of {@code voters} after
   * {@code startMicros}.
   */
  public String describeElections(long candidates, long voters, long startMicros) {
    Links requests = new Links(candidates, voters, startMicros);
    boolean voting = requests.hasCarried(Message.Kind.VOTE_REQUEST);
    if (!voting && !requests.hasCarried(Message.Kind.PRE_VOTE_REQUEST)) {
      // A library may report its leadership only after its first commit.
      for (int candidate : NodeSet.toArray(candidates)) {
        Links links = new Links(NodeSet.createSingleton(candidate), voters, startMicros);
        if (Stream.of(
                Message.Kind.APPEND_REQUEST, Message.Kind.SNAPSHOT_CHUNK, Message.Kind.HEARTBEAT)
            .anyMatch(links::hasCarried)) {
          return describeReplication(candidate, voters, startMicros);
        }
      }
      return "no node with the newest log campaigns";
    }
    return "vote requests are "
        + new Links(voters, candidates, startMicros)
            .describeReplies(voting ? Message.Kind.VOTE_RESPONSE : Message.Kind.PRE_VOTE_RESPONSE);
  }

  /** Describes what {@code leader} and {@code followers} exchanged after {@code startMicros}. */
  public String describeReplication(int leader, long followers, long startMicros) {
    Links requests = new Links(NodeSet.createSingleton(leader), followers, startMicros);
    Links replies = new Links(followers, NodeSet.createSingleton(leader), startMicros);
    if (requests.hasCarried(Message.Kind.SNAPSHOT_CHUNK)) {
      if (replies.hasCarried(Message.Kind.SNAPSHOT_RESPONSE, true)
          || replies.hasCarried(Message.Kind.APPEND_RESPONSE, true)) {
        return "an accepted snapshot is sent again";
      }
      return replies.hasCarried(Message.Kind.SNAPSHOT_RESPONSE)
          ? "a snapshot transfer never succeeds"
          : "snapshot chunks are unanswered";
    }
    if (requests.hasCarried(Message.Kind.APPEND_REQUEST)
        || replies.hasCarried(Message.Kind.APPEND_RESPONSE, false)) {
      return replies.hasCarried(Message.Kind.FETCH_REQUEST)
          ? "entries are fetched"
          : "appends are " + replies.describeReplies(Message.Kind.APPEND_RESPONSE);
    }
    if (!requests.hasCarried(Message.Kind.HEARTBEAT)) {
      return "the leader sends nothing";
    }
    return Arrays.stream(Message.Kind.values()).anyMatch(replies::hasCarried)
        ? "the leader sends only heartbeats"
        : "heartbeats are unanswered";
  }

  /** Records only the packets of that group from now on. */
  public void setGroupId(int observedGroupId) {
    groupId = observedGroupId;
  }

  /**
   * Returns whether a message that may hold entries or a chunk was sent to {@code receiver} after
   * {@code startMicros}.
   */
  public boolean hasSentDataTo(int receiver, long startMicros) {
    Links links = new Links((1L << nodeCount) - 1, NodeSet.createSingleton(receiver), startMicros);
    return Stream.of(Message.Kind.APPEND_REQUEST, Message.Kind.SNAPSHOT_CHUNK, Message.Kind.OTHER)
        .anyMatch(links::hasCarried);
  }

  private int getIndex(int sender, int receiver, Message.Kind kind, boolean success) {
    return ((sender * nodeCount + receiver) * KIND_COUNT + kind.ordinal()) * 2 + (success ? 1 : 0);
  }

  /** The links from one {@link NodeSet} to another, after a virtual time. */
  private final class Links {
    private final int[] senders;
    private final int[] receivers;
    private final long startMicros;

    Links(long senders, long receivers, long startMicros) {
      this.senders = NodeSet.toArray(senders);
      this.receivers = NodeSet.toArray(receivers);
      this.startMicros = startMicros;
    }

    String describeReplies(Message.Kind kind) {
      if (hasCarried(kind, false)) {
        return "rejected";
      }
      return hasCarried(kind, true) ? "accepted" : "unanswered";
    }

    boolean hasCarried(Message.Kind kind) {
      return hasCarried(kind, false) || hasCarried(kind, true);
    }

    boolean hasCarried(Message.Kind kind, boolean success) {
      return Arrays.stream(senders)
          .anyMatch(
              sender ->
                  Arrays.stream(receivers)
                      .anyMatch(
                          receiver ->
                              sentMicros[getIndex(sender, receiver, kind, success)] > startMicros));
    }
  }
}
