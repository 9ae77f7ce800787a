package io.crashpoint.simulator.deployment;

import io.crashpoint.target.Target;
import java.util.Objects;

/** A payload with the build that sent it, in a run that has two builds or encodes its messages. */
public record BuildPayload(Target sender, Object payload) {
  public boolean canReach(Target receiver) {
    return BuildCompatibility.canExchangeMessages(sender, receiver);
  }

  /**
   * Returns the payload in the classes of {@code receiver}. With {@code encoded}, it passes through
   * the wire format within one build too. It runs library code.
   */
  public Object convertPayload(Target receiver, boolean encoded) {
    return sender == receiver && !(encoded && sender.getPayloadCodec() != null)
        ? payload
        : Objects.requireNonNull(receiver.getPayloadCodec())
            .decodePayload(Objects.requireNonNull(sender.getPayloadCodec()).encodePayload(payload));
  }
}
