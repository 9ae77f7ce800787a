package io.crashpoint.target.internal;

import io.crashpoint.trace.StateDigest;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The state in a snapshot. A snapshot is this header, a workload's {@link SnapshotPayload}, and
 * {@link SnapshotPadding} up to the total size. The value of {@link AttachedState#KEY} describes
 * the payload.
 *
 * <p>Header layout: format version (int), header size (int), total size, last command index and
 * state digest (longs), intact flag (byte), key count (int), keys and values, CRC-32C of all that
 * (int).
 */
public record SnapshotContent(StateDigest digest, Map<String, byte[]> values) {
  public static final int FORMAT_VERSION = 1;
  public static final int HEADER_SIZE_OFFSET = 4;
  public static final int TOTAL_SIZE_OFFSET = 8;
  public static final int DIGEST_OFFSET = 24;
  public static final int MIN_HEADER_BYTES = 41;

  /** Returns the header of a snapshot of at least {@code minimumTotalBytes}. */
  public byte[] encode(long minimumTotalBytes, long payloadBytes) {
    List<byte[]> fields = new ArrayList<>(2 * values.size());
    int size = MIN_HEADER_BYTES;
    for (Map.Entry<String, byte[]> entry : values.entrySet()) {
      byte[] key = entry.getKey().getBytes(StandardCharsets.UTF_8);
      fields.add(key);
      fields.add(entry.getValue());
      size = Math.addExact(size, 2 * Integer.BYTES + key.length + entry.getValue().length);
    }
    ByteBuffer buffer = ByteBuffer.allocate(size);
    buffer
        .putInt(FORMAT_VERSION)
        .putInt(size)
        .putLong(Math.max(size + payloadBytes, minimumTotalBytes));
    buffer
        .putLong(digest.lastCommandIndex())
        .putLong(digest.digest())
        .put((byte) (digest.intact() ? 1 : 0));
    buffer.putInt(values.size());
    for (byte[] field : fields) {
      Fields.putBytes(buffer, field);
    }
    return buffer.putInt(computeChecksum(buffer.array())).array();
  }

  /** Returns the content of {@code header}, or null if its checksum does not match. */
  public static @Nullable SnapshotContent decode(byte[] header) {
    ByteBuffer buffer = ByteBuffer.wrap(header);
    if (buffer.getInt(header.length - Integer.BYTES) != computeChecksum(header)) {
      return null;
    }
    StateDigest digest = decodeState(buffer);
    Map<String, byte[]> values = new LinkedHashMap<>();
    for (int keyCount = buffer.getInt(); keyCount > 0; keyCount--) {
      values.put(Fields.getString(buffer), Fields.getBytes(buffer));
    }
    return new SnapshotContent(digest, values);
  }

  /** Returns the state in {@code header}, whose position is then at the key count. */
  private static StateDigest decodeState(ByteBuffer header) {
    header.position(TOTAL_SIZE_OFFSET + Long.BYTES);
    return new StateDigest(header.getLong(), header.getLong(), header.get() != 0);
  }

  private static int computeChecksum(byte[] header) {
    CRC32C checksum = new CRC32C();
    checksum.update(header, 0, header.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
