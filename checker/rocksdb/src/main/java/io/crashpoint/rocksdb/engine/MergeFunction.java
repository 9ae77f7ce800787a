package io.crashpoint.rocksdb.engine;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** A built-in merge operator, which is applied at the write and not at the read. */
public interface MergeFunction {
  MergeFunction NONE =
      (existing, operand) -> {
        throw new UnsupportedFeatureException("a merge without a merge operator");
      };

  MergeFunction UINT64_ADD =
      (existing, operand) ->
          ByteBuffer.allocate(Long.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putLong(decodeNumber(existing) + decodeNumber(operand))
              .array();

  byte[] mergeValues(byte @Nullable [] existing, byte[] operand);

  static MergeFunction createAppender(byte[] delimiter) {
    return (existing, operand) ->
        existing == null
            ? operand
            : ByteBuffer.allocate(existing.length + delimiter.length + operand.length)
                .put(existing)
                .put(delimiter)
                .put(operand)
                .array();
  }

  static MergeFunction findByName(String name) {
    return switch (name) {
      case "uint64add" -> UINT64_ADD;
      case "stringappend" -> createAppender(new byte[] {','});
      default -> throw new UnsupportedFeatureException("the merge operator " + name);
    };
  }

  private static long decodeNumber(byte @Nullable [] bytes) {
    return bytes == null || bytes.length != Long.BYTES
        ? 0
        : ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }
}
