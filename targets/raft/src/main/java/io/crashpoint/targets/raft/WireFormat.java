package io.crashpoint.targets.raft;

import io.crashpoint.raft.Message;
import io.crashpoint.raft.MessageCodec;
import io.crashpoint.target.PayloadCodec;
import java.nio.ByteBuffer;

/** The library's own encoding of its messages. */
final class WireFormat implements PayloadCodec {
  @Override
  public byte[] encodePayload(Object payload) {
    ByteBuffer buffer = MessageCodec.encodeMessage((Message) payload);
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }

  @Override
  public Object decodePayload(byte[] bytes) {
    return MessageCodec.decodeMessage(bytes);
  }
}
