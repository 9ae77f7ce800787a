package io.crashpoint.targets.sofajraft;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import java.io.UncheckedIOException;

/** A request or a reply on the simulated network. */
record Envelope(long callId, boolean reply, Message body) {
  /** Copies {@code body} through its wire format, because it may wrap a recycled buffer. */
  static Envelope create(long callId, boolean reply, Object body) {
    Message message = (Message) body;
    try {
      return new Envelope(
          callId, reply, message.getParserForType().parseFrom(message.toByteArray()));
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
