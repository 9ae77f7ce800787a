package io.crashpoint.simulator.cluster;

import io.crashpoint.target.Target;
import java.util.Objects;

/** A payload with the build that sent it, in a run that has two builds. */
record BuildPayload(Target sender, Object payload) {
  /** Returns whether {@code receiver} is the sender's build, or both have a wire format. */
  boolean canReach(Target receiver) {
    return sender == receiver
        || (sender.getPayloadCodec() != null && receiver.getPayloadCodec() != null);
  }

  /** Returns the payload in the classes of {@code receiver}. It runs library code. */
  Object convertPayload(Target receiver) {
    return sender == receiver
        ? payload
        : Objects.requireNonNull(receiver.getPayloadCodec())
            .decodePayload(Objects.requireNonNull(sender.getPayloadCodec()).encodePayload(payload));
  }
}
