package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.rpc.ProtobufMsgFactory;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.crashpoint.target.PayloadCodec;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A request or a reply. The upper half of {@code callId} identifies the connection. */
record Envelope(long callId, boolean reply, Message body) {
  /** The library's own registry maps the name of a message type to its parser. */
  static final class Codec implements PayloadCodec {
    @Override
    public byte[] encodePayload(Object payload) {
      Envelope envelope = (Envelope) payload;
      byte[] name =
          envelope.body().getDescriptorForType().getFullName().getBytes(StandardCharsets.UTF_8);
      byte[] body = envelope.body().toByteArray();
      return ByteBuffer.allocate(Long.BYTES + 2 + name.length + body.length)
          .putLong(envelope.callId())
          .put((byte) (envelope.reply() ? 1 : 0))
          .put((byte) name.length)
          .put(name)
          .put(body)
          .array();
    }

    @Override
    public Object decodePayload(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      long callId = buffer.getLong();
      boolean reply = buffer.get() != 0;
      byte[] name = new byte[buffer.get()];
      byte[] body = new byte[buffer.get(name).remaining()];
      buffer.get(body);
      return new Envelope(
          callId,
          reply,
          ProtobufMsgFactory.newMessageByProtoClassName(
              new String(name, StandardCharsets.UTF_8), body));
    }
  }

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

  static int getConnectionId(long callId) {
    return (int) (callId >> Integer.SIZE);
  }
}
