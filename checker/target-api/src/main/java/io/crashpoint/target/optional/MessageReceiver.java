package io.crashpoint.target.optional;

/** Implemented by a node that sends through {@link MessageSender}. */
public interface MessageReceiver {
  /**
   * Hands over a payload that {@code sender} gave to {@link MessageSender#sendMessage}. It may be
   * late or a duplicate.
   */
  default void receiveMessage(int sender, Object payload) {
    throw new AbstractMethodError(
        "the adapter sends messages, but does not implement receiveMessage");
  }
}
