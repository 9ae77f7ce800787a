package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.Message;
import io.crashpoint.raft.Transport;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds the append requests of a leader that alone is a voter set until their entries are durable.
 * No peer's log is then ahead of that voter's, unless its disk has rolled back.
 */
final class OnlyVoterTransport implements Transport {
  private static final int MAX_HELD_REQUESTS = 1024;

  private record HeldRequest(long lastIndex, Message message) {}

  private final Transport transport;
  private final RaftLog log;
  private final Deque<HeldRequest> heldRequests = new ArrayDeque<>();

  OnlyVoterTransport(Transport transport, RaftLog log) {
    this.transport = transport;
    this.log = log;
  }

  @Override
  public void sendMessage(Message message) {
    long requiredIndex = getRequiredIndex(message);
    if (requiredIndex <= log.getDurableIndex()) {
      transport.sendMessage(message);
    } else if (heldRequests.size() < MAX_HELD_REQUESTS) {
      heldRequests.addLast(new HeldRequest(requiredIndex, message));
    }
  }

  /** Drops the requests from before {@code term}, because their entries may have been replaced. */
  void releaseRequests(long term) {
    while (!heldRequests.isEmpty()) {
      HeldRequest request = heldRequests.getFirst();
      if (request.message().term() == term) {
        if (request.lastIndex() > log.getDurableIndex()) {
          return;
        }
        transport.sendMessage(request.message());
      }
      heldRequests.removeFirst();
    }
  }

  /** Returns the index that must be durable before {@code message} leaves. */
  private long getRequiredIndex(Message message) {
    Configuration configuration = log.getConfiguration();
    return message.body() instanceof Message.AppendRequest request
            && (Quorum.isOnlyVoter(configuration.voters(), message.senderId())
                || Quorum.isOnlyVoter(configuration.outgoingVoters(), message.senderId()))
        ? request.previousIndex() + request.entries().size()
        : 0;
  }
}
