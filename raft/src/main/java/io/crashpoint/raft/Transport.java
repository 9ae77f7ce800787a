package io.crashpoint.raft;

/** Carries messages to peers. It may lose, delay, duplicate and reorder them. */
@FunctionalInterface
public interface Transport {
  /** Sends to {@code message.receiverId()}. Runs on the protocol executor and must not block. */
  void sendMessage(Message message);
}
