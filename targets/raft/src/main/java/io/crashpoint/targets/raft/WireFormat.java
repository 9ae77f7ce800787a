package io.crashpoint.targets.raft;

import io.crashpoint.raft.Message;
import io.crashpoint.raft.MessageCodec;
import io.crashpoint.target.PayloadCodec;
import java.nio.ByteBuffer;

/** The library's own encoding of its messages. */
final class WireFormat implements PayloadCodec {
  private final boolean hasClusterId;

  WireFormat(boolean hasClusterId) {
    this.hasClusterId = hasClusterId;
  }

  /** The upgrade to release 0.5.0, which put the cluster id into each message, stops all nodes. */
  @Override
  public int getCompatibilityVersion() {
    return hasClusterId ? 1 : 0;
  }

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
