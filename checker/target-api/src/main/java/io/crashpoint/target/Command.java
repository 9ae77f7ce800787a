package io.crashpoint.target;

import io.crashpoint.target.internal.Fields;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command of the key-value state machine.
 *
 * @param id makes the command's bytes unique
 * @param expectedValue the value that {@link Operation#COMPARE_AND_SET} requires; empty for an
 *     absent key
 */
public record Command(
    long id, Operation operation, String key, byte[] expectedValue, byte[] value) {
  /** What a command does to its key. */
  public enum Operation {
    /** Sets the key to {@code value}. */
    PUT,
    /** Removes the key. */
    DELETE,
    /** Sets the key to {@code value} if it holds {@code expectedValue}. */
    COMPARE_AND_SET
  }

  private static final int FIELD_COUNT = 3;
  private static final int FIXED_BYTES = Long.BYTES + 1 + FIELD_COUNT * Integer.BYTES;
  private static final List<Operation> OPERATIONS = List.of(Operation.values());

  /** Returns the size of a command for {@code key} without its values. */
  public static int getHeaderBytes(String key) {
    return FIXED_BYTES + key.getBytes(StandardCharsets.UTF_8).length;
  }

  /** Returns the bytes that a client proposes. */
  public byte[] encode() {
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    int size = FIXED_BYTES + keyBytes.length + expectedValue.length + value.length;
    ByteBuffer buffer = ByteBuffer.allocate(size).putLong(id).put((byte) operation.ordinal());
    Fields.putBytes(buffer, keyBytes);
    Fields.putBytes(buffer, expectedValue);
    Fields.putBytes(buffer, value);
    return buffer.array();
  }

  /** Returns the command that {@code bytes} encode, or null if they encode none. */
  public static @Nullable Command decode(byte[] bytes) {
    if (!isWellFormed(bytes)) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new Command(
        buffer.getLong(),
        OPERATIONS.get(buffer.get()),
        Fields.getString(buffer),
        Fields.getBytes(buffer),
        Fields.getBytes(buffer));
  }

  /** Some runs apply thousands of arbitrary commands, so this throws no exception. */
  private static boolean isWellFormed(byte[] bytes) {
    if (bytes.length < FIXED_BYTES || Byte.toUnsignedInt(bytes[Long.BYTES]) >= OPERATIONS.size()) {
      return false;
    }
    return Fields.skipFields(ByteBuffer.wrap(bytes).position(Long.BYTES + 1), FIELD_COUNT);
  }
}
