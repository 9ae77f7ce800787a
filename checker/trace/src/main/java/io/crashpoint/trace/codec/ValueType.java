package io.crashpoint.trace.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * How one field is written in JSON, in binary and in the JSON Schema. A read throws {@link
 * IllegalArgumentException} for a value outside the type.
 */
interface ValueType {
  JsonNode writeJson(Object value);

  Object readJson(JsonNode json);

  void writeBinary(Object value, ByteArrayOutputStream output);

  Object readBinary(ByteBuffer input);

  ObjectNode createSchema();

  static ObjectNode createSchema(String jsonType) {
    return JsonNodeFactory.instance.objectNode().put("type", jsonType);
  }

  static void requireJson(boolean valid, String expected, JsonNode actual) {
    if (!valid) {
      String text = actual.isMissingNode() ? "nothing" : actual.toString();
      throw new IllegalArgumentException(
          "expected " + expected + ", found " + text.substring(0, Math.min(text.length(), 60)));
    }
  }

  /** Writes {@code value} in groups of 7 bits, the lowest first. */
  static void writeVarint(long value, ByteArrayOutputStream output) {
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      output.write((int) remaining | 0x80);
    }
    output.write((int) remaining);
  }

  static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("integer is longer than 64 bits");
  }

  /** Reads a count or an ordinal of at most {@code maximum}. */
  static int readCount(ByteBuffer input, int maximum) {
    return (int) NumberType.requireRange(readVarint(input), 0, maximum);
  }

  /** Reads the length of a list or text; {@code input} must have a byte for each element. */
  static int readLength(ByteBuffer input) {
    int length = readCount(input, TraceFileReader.MAX_LINE_BYTES);
    if (length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    return length;
  }
}
