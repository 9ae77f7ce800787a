package io.crashpoint.target.internal;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Length-prefixed fields of commands and snapshots. */
public final class Fields {
  private Fields() {}

  public static void putBytes(ByteBuffer buffer, byte[] bytes) {
    buffer.putInt(bytes.length).put(bytes);
  }

  /** {@code buffer} must wrap an array. */
  public static byte[] getBytes(ByteBuffer buffer) {
    int length = buffer.getInt();
    if (length < 0 || length > buffer.remaining()) {
      throw new BufferUnderflowException();
    }
    int start = buffer.arrayOffset() + buffer.position();
    buffer.position(buffer.position() + length);
    return Arrays.copyOfRange(buffer.array(), start, start + length);
  }

  /** Returns false if {@code buffer} holds fewer than {@code fieldCount} whole fields. */
  public static boolean skipFields(ByteBuffer buffer, int fieldCount) {
    for (int index = 0; index < fieldCount; index++) {
      int length = buffer.remaining() < Integer.BYTES ? -1 : buffer.getInt();
      if (length < 0 || length > buffer.remaining()) {
        return false;
      }
      buffer.position(buffer.position() + length);
    }
    return true;
  }

  public static String getString(ByteBuffer buffer) {
    return new String(getBytes(buffer), StandardCharsets.UTF_8);
  }
}
