package io.crashpoint.target;

import io.crashpoint.trace.StateDigest;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Receives the bytes of one restore and compares each with what the snapshot's state would have
 * written.
 */
public final class SnapshotSink {
  private final KeyValueStateMachine stateMachine;
  private final ByteArrayOutputStream header = new ByteArrayOutputStream();
  private int headerBytes = SnapshotContent.MIN_HEADER_BYTES;
  private long totalBytes;
  private long byteCount;
  private boolean damaged;
  private @Nullable SnapshotContent content;
  private @Nullable SnapshotPadding padding;

  SnapshotSink(KeyValueStateMachine stateMachine) {
    this.stateMachine = stateMachine;
  }

  /** Consumes the remaining bytes of {@code source}. */
  public void writeBytes(ByteBuffer source) {
    byteCount += source.remaining();
    while (padding == null && !damaged && source.hasRemaining()) {
      byte[] part = new byte[Math.min(source.remaining(), headerBytes - header.size())];
      source.get(part);
      header.writeBytes(part);
      if (header.size() == headerBytes) {
        parseHeader();
      }
    }
    if (padding != null && !damaged) {
      damaged = !padding.consumeAndCompare(source);
    }
    source.position(source.limit());
  }

  /**
   * Replaces the state machine's state. Bytes that are missing, surplus or wrong make the state not
   * intact.
   */
  public void finishRestore() {
    SnapshotContent restored =
        content == null ? new SnapshotContent(StateDigest.EMPTY, new LinkedHashMap<>()) : content;
    if (content == null || damaged || byteCount != totalBytes) {
      StateDigest digest = restored.digest();
      restored =
          new SnapshotContent(
              new StateDigest(digest.lastCommandIndex(), digest.digest(), false),
              restored.values());
    }
    stateMachine.replaceState(restored, byteCount);
  }

  /**
   * Runs once the fixed part has arrived, which gives the header's size, and again at the header's
   * end.
   */
  private void parseHeader() {
    ByteBuffer fields = ByteBuffer.wrap(header.toByteArray());
    headerBytes = fields.getInt(SnapshotContent.HEADER_SIZE_OFFSET);
    totalBytes = fields.getLong(SnapshotContent.TOTAL_SIZE_OFFSET);
    if (fields.getInt(0) != SnapshotContent.FORMAT_VERSION || headerBytes < header.size()) {
      damaged = true;
    } else if (headerBytes == header.size()) {
      content = SnapshotContent.decode(fields.array());
      damaged = content == null;
      padding = new SnapshotPadding(fields.getLong(SnapshotContent.DIGEST_OFFSET));
    }
  }
}
