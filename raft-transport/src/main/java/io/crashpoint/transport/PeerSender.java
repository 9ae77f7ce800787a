package io.crashpoint.transport;

import io.crashpoint.raft.Message;

/** Carries a message to a peer, with the id that links its two trace events. Must not block. */
@FunctionalInterface
public interface PeerSender {
  void sendMessage(long messageId, Message message);
}
