package io.crashpoint.target;

import io.crashpoint.target.internal.AttachedState;
import io.crashpoint.target.internal.SnapshotContent;
import io.crashpoint.target.internal.SnapshotPadding;
import io.crashpoint.target.internal.SnapshotPayload;
import io.crashpoint.trace.StateDigest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives the bytes of one restore and compares each with what the snapshot's state would have
 * written.
 */
public final class SnapshotSink {
  private final KeyValueStateMachine stateMachine;
  private final Consumer<StateMachineCall> callListener;
  private final @Nullable StateDigest emptyState;
  private final SnapshotPayload payload = new SnapshotPayload();
  private ByteBuffer header = ByteBuffer.allocate(SnapshotContent.MIN_HEADER_BYTES);
  private int headerBytes = SnapshotContent.MIN_HEADER_BYTES;
  private long totalBytes;
  private long byteCount;
  private boolean damaged;
  private @Nullable SnapshotContent content;
  private @Nullable SnapshotPadding padding;
  private byte @Nullable [] payloadDescriptor;

  /** {@code emptyState} is what a snapshot of zero bytes restores; null if that is damage. */
  SnapshotSink(
      KeyValueStateMachine stateMachine,
      @Nullable StateDigest emptyState,
      Consumer<StateMachineCall> callListener) {
    callListener.accept(StateMachineCall.RESTORE_START);
    this.callListener = callListener;
    this.emptyState = emptyState;
    this.stateMachine = stateMachine;
  }

  /** Consumes the remaining bytes of {@code source}. */
  public void writeBytes(ByteBuffer source) {
    callListener.accept(StateMachineCall.RESTORE_WRITE);
    byteCount += source.remaining();
    while (padding == null && !damaged && source.hasRemaining()) {
      appendToHeader(source, Math.min(source.remaining(), headerBytes - header.position()));
      if (header.position() == headerBytes) {
        parseHeader();
      }
    }
    if (payloadDescriptor != null) {
      payload.writeBytes(
          source, SnapshotPayload.getByteCount(payloadDescriptor) - payload.getByteCount());
    }
    if (padding != null && !damaged) {
      int length = source.remaining();
      damaged = padding.countEqualBytes(source) < length;
    }
    source.position(source.limit());
  }

  /** Consumes all of {@code file}, which may be larger than the heap. */
  public void readFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer buffer =
          ByteBuffer.allocate((int) Math.min(SnapshotSource.BUFFER_BYTES, channel.size() + 1));
      while (channel.read(buffer.clear()) >= 0) {
        writeBytes(buffer.flip());
      }
    }
  }

  /** Grows with the bytes that arrive, since a damaged header may state any size. */
  private void appendToHeader(ByteBuffer source, int length) {
    if (length > header.remaining()) {
      int capacity = (int) Math.min(headerBytes, 4L * (header.position() + length));
      header = ByteBuffer.allocate(capacity).put(header.flip());
    }
    source.get(header.array(), header.position(), length);
    header.position(header.position() + length);
  }

  /**
   * Replaces the state machine's state. Bytes that are missing, surplus or wrong make the state not
   * intact.
   */
  public void finishRestore() {
    callListener.accept(StateMachineCall.RESTORE_END);
    if (byteCount == 0 && emptyState != null) {
      content = new SnapshotContent(emptyState, new LinkedHashMap<>());
    }
    damaged |=
        payloadDescriptor != null && !Arrays.equals(payloadDescriptor, payload.createDescriptor());
    SnapshotContent restored =
        content == null ? new SnapshotContent(StateDigest.EMPTY, new LinkedHashMap<>()) : content;
    if (content == null || damaged || byteCount != totalBytes) {
      StateDigest digest = restored.digest();
      restored =
          new SnapshotContent(
              new StateDigest(digest.lastCommandIndex(), digest.digest(), false),
              restored.values());
    }
    stateMachine.replaceState(restored, payloadDescriptor == null ? null : payload, byteCount);
  }

  /**
   * Runs once the fixed part has arrived, which gives the header's size, and again at the header's
   * end.
   */
  private void parseHeader() {
    headerBytes = header.getInt(SnapshotContent.HEADER_SIZE_OFFSET);
    totalBytes = header.getLong(SnapshotContent.TOTAL_SIZE_OFFSET);
    if (header.getInt(0) != SnapshotContent.FORMAT_VERSION || headerBytes < header.position()) {
      damaged = true;
    } else if (headerBytes == header.position()) {
      content = SnapshotContent.decode(header.array());
      damaged = content == null;
      if (content != null && stateMachine.hasWorkload()) {
        payloadDescriptor = content.values().get(AttachedState.KEY);
      }
      padding = new SnapshotPadding(header.getLong(SnapshotContent.DIGEST_OFFSET));
    }
  }
}
