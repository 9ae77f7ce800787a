package io.crashpoint.target;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Length-prefixed fields of commands and snapshots. */
final class Fields {
  private Fields() {}

  static void putBytes(ByteBuffer buffer, byte[] bytes) {
    buffer.putInt(bytes.length).put(bytes);
  }

  static byte[] getBytes(ByteBuffer buffer) {
    int length = buffer.getInt();
    if (length < 0 || length > buffer.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  static String getString(ByteBuffer buffer) {
    return new String(getBytes(buffer), StandardCharsets.UTF_8);
  }
}
