package io.crashpoint.trace.codec;

import io.crashpoint.trace.Event;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A CRC-32C, then the record's fields as variable-length integers. Line feeds are escaped, so a
 * reader finds the next record after a cut one as it does in NDJSON.
 */
final class BinaryLineCodec implements LineCodec {
  /** How the fields of a line parse, whatever its checksum. */
  private enum Structure {
    COMPLETE,
    TRUNCATED,
    INVALID
  }

  private static final int ESCAPE = 0x7d;
  private static final int ESCAPE_MASK = 0x20;

  @Override
  public byte[] encodeLine(TraceRecord record) {
    var fields = new ByteArrayOutputStream();
    fields.writeBytes(new byte[Integer.BYTES]);
    for (long value :
        new long[] {record.node(), record.incarnation(), record.sequence(), record.step() + 1}) {
      ValueType.writeVarint(value, fields);
    }
    EventTypes.TAG.writeBinary(record.event().getClass(), fields);
    EventTypes.getType(record.event().getClass()).writeBinary(record.event(), fields);
    byte[] bytes = fields.toByteArray();
    ByteBuffer.wrap(bytes).putInt(computeChecksum(bytes));
    var line = new ByteArrayOutputStream(bytes.length + 4);
    for (byte value : bytes) {
      if (value == '\n' || value == ESCAPE) {
        line.write(ESCAPE);
        line.write(value ^ ESCAPE_MASK);
      } else {
        line.write(value);
      }
    }
    return line.toByteArray();
  }

  @Override
  public @Nullable TraceRecord decodeLine(byte[] line) {
    if (line.length == 0) {
      return null;
    }
    byte[] bytes = unescapeBytes(line);
    ByteBuffer input = ByteBuffer.wrap(bytes);
    if (bytes.length <= Integer.BYTES || input.getInt() != computeChecksum(bytes)) {
      throw new IllegalArgumentException("checksum mismatch");
    }
    try {
      return readFields(input);
    } catch (BufferUnderflowException exception) {
      throw new IllegalArgumentException("record ends before its last field", exception);
    }
  }

  private static byte[] unescapeBytes(byte[] line) {
    ByteBuffer bytes = ByteBuffer.allocate(line.length);
    for (int index = 0; index < line.length; index++) {
      bytes.put(
          line[index] == ESCAPE && index + 1 < line.length
              ? (byte) (line[++index] ^ ESCAPE_MASK)
              : line[index]);
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  private static TraceRecord readFields(ByteBuffer input) {
    return new TraceRecord(
        (Integer) NumberType.NODE.readBinary(input),
        ((Long) NumberType.INCARNATION.readBinary(input)).intValue(),
        (Long) NumberType.COUNTER.readBinary(input),
        (Long) NumberType.COUNTER.readBinary(input) - 1,
        (Event) EventTypes.getType(EventTypes.TAG.readBinary(input)).readBinary(input));
  }

  /**
   * Zeros from a power loss may follow a prefix, unless the line has the length of a whole record.
   */
  @Override
  public boolean isRecordPrefix(byte[] line) {
    int length = line.length;
    while (length > 0 && line[length - 1] == 0) {
      length--;
    }
    return parseStructure(line) != Structure.COMPLETE
        && parseStructure(Arrays.copyOf(line, length)) == Structure.TRUNCATED;
  }

  private static Structure parseStructure(byte[] line) {
    ByteBuffer input = ByteBuffer.wrap(unescapeBytes(line));
    try {
      readFields(input.position(Math.min(Integer.BYTES, input.limit())));
      return input.hasRemaining() ? Structure.INVALID : Structure.COMPLETE;
    } catch (BufferUnderflowException exception) {
      return Structure.TRUNCATED;
    } catch (IllegalArgumentException exception) {
      return Structure.INVALID;
    }
  }

  /** A checksum cannot tell a cut record from a damaged one; only its position in the file can. */
  @Override
  public boolean isCutLine(byte[] line) {
    return true;
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
