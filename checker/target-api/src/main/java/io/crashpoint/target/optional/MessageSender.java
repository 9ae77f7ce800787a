package io.crashpoint.target.optional;

import io.crashpoint.trace.Message;

/** The simulated network, for a library that accepts a transport from its adapter. */
public interface MessageSender {
  /**
   * Sends the immutable {@code payload}, which may be delayed, lost or duplicated. Request and
   * response protocols put their correlation id in the payload and time out with {@code
   * TaskExecutor.schedule}.
   */
  void sendMessage(int receiver, Object payload, Message message);

  /** Sends {@code payload} without its protocol meaning, below {@code ClaimLevel.MESSAGES}. */
  default void sendMessage(int receiver, Object payload) {
    sendMessage(receiver, payload, new Message(Message.Kind.OTHER, 0, 0, 0, false));
  }
}
