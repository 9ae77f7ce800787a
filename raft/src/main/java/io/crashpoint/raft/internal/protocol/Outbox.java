package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.Message;
import java.util.ArrayDeque;
import java.util.Deque;

/** Sends messages, each only after the term and the vote behind it are durable (3.8). */
final class Outbox {
  private static final int MAX_HELD_MESSAGES = 1024;

  private record HeldMessage(int receiverId, Message.Body body) {}

  private final NodeContext context;
  private final HardStateTracker hardState;
  private final Deque<HeldMessage> heldMessages = new ArrayDeque<>();

  Outbox(NodeContext context, HardStateTracker hardState) {
    this.context = context;
    this.hardState = hardState;
  }

  void sendMessage(int receiverId, Message.Body body) {
    if (hardState.isDurable()) {
      transmitMessage(receiverId, body);
    } else if (heldMessages.size() < MAX_HELD_MESSAGES) {
      heldMessages.addLast(new HeldMessage(receiverId, body));
    }
  }

  void releaseMessages() {
    while (!heldMessages.isEmpty()) {
      HeldMessage message = heldMessages.removeFirst();
      transmitMessage(message.receiverId(), message.body());
    }
  }

  /** Drops the held messages. They are valid only in the term in which they were created. */
  void discardMessages() {
    heldMessages.clear();
  }

  private void transmitMessage(int receiverId, Message.Body body) {
    Message message =
        new Message(
            context.nodeId(),
            receiverId,
            hardState.getTerm(),
            hardState.getDurableStamp(),
            hardState.getPeerStamp(receiverId),
            body);
    context.environment().transport().sendMessage(message);
  }
}
