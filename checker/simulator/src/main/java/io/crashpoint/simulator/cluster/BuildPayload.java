package io.crashpoint.simulator.cluster;

import io.crashpoint.target.Target;
import java.util.Objects;

/** A payload with the build that sent it, in a run that has two builds or encodes its messages. */
record BuildPayload(Target sender, Object payload) {
  boolean canReach(Target receiver) {
    return BuildCompatibility.canExchangeMessages(sender, receiver);
  }

  /**
   * Returns the payload in the classes of {@code receiver}. With {@code encoded}, it passes through
   * the wire format within one build too. It runs library code.
   */
  Object convertPayload(Target receiver, boolean encoded) {
    return sender == receiver && !(encoded && sender.getPayloadCodec() != null)
        ? payload
        : Objects.requireNonNull(receiver.getPayloadCodec())
            .decodePayload(Objects.requireNonNull(sender.getPayloadCodec()).encodePayload(payload));
  }
}
