package io.crashpoint.target;

import io.crashpoint.target.internal.SnapshotContent;
import io.crashpoint.target.internal.SnapshotPadding;
import io.crashpoint.target.internal.SnapshotPayload;
import io.crashpoint.trace.StateDigest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams the bytes of one captured state. The first call makes a workload write its part, which
 * may do I/O.
 */
public final class SnapshotSource {
  static final int BUFFER_BYTES = 1 << 18;

  /** The bytes before the padding. */
  record Content(byte[] header, SnapshotPayload payload) {}

  private final StateDigest state;
  private final Supplier<Content> contentWriter;
  private final Consumer<StateMachineCall> callListener;
  private final SnapshotPadding padding;
  private @Nullable Content content;
  private boolean discarded;
  private long offset;

  SnapshotSource(
      StateDigest state, Supplier<Content> contentWriter, Consumer<StateMachineCall> callListener) {
    this.state = state;
    this.contentWriter = contentWriter;
    this.callListener = callListener;
    padding = new SnapshotPadding(state.digest());
  }

  /** Returns the digest of the commands that the snapshot covers. */
  public StateDigest getState() {
    return state;
  }

  void discardBytes() {
    discarded = true;
  }

  private Content getContent() {
    if (content == null) {
      content = contentWriter.get();
    }
    return content;
  }

  /** Returns the size of the whole snapshot. */
  public long getTotalBytes() {
    return discarded
        ? 0
        : ByteBuffer.wrap(getContent().header()).getLong(SnapshotContent.TOTAL_SIZE_OFFSET);
  }

  /** Returns the remaining bytes in arrays of at most {@code chunkBytes}. */
  public List<byte[]> readChunks(int chunkBytes) {
    long totalBytes = getTotalBytes();
    List<byte[]> chunks = new ArrayList<>();
    while (offset < totalBytes) {
      byte[] chunk = new byte[(int) Math.min(chunkBytes, totalBytes - offset)];
      readBytes(ByteBuffer.wrap(chunk));
      chunks.add(chunk);
    }
    return chunks;
  }

  /** Fills {@code destination} as far as bytes remain; returns their count, or -1 at the end. */
  public int readBytes(ByteBuffer destination) {
    callListener.accept(StateMachineCall.SNAPSHOT_READ);
    return copyBytes(destination);
  }

  private int copyBytes(ByteBuffer destination) {
    long totalBytes = getTotalBytes();
    if (offset == totalBytes) {
      return -1;
    }
    byte[] header = getContent().header();
    int byteCount = (int) Math.min(destination.remaining(), totalBytes - offset);
    int headerByteCount = (int) Math.max(0, Math.min(byteCount, header.length - offset));
    if (headerByteCount > 0) {
      destination.put(header, (int) offset, headerByteCount);
    }
    int payloadByteCount =
        getContent().payload().readBytes(destination, byteCount - headerByteCount);
    padding.copyTo(destination, byteCount - headerByteCount - payloadByteCount);
    offset += byteCount;
    return byteCount;
  }

  /**
   * Writes the next {@code maxBytes} to {@code output}, or fewer at the end. It stays open. An
   * injected failure is an {@link IOException} here.
   */
  public void writeTo(OutputStream output, long maxBytes) throws IOException {
    long endOffset = offset + Math.min(maxBytes, getTotalBytes() - offset);
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, endOffset - offset)];
    while (offset < endOffset) {
      int length = (int) Math.min(buffer.length, endOffset - offset);
      try {
        callListener.accept(StateMachineCall.SNAPSHOT_READ);
      } catch (IllegalStateException injected) {
        throw new IOException(injected.getMessage(), injected);
      }
      output.write(buffer, 0, copyBytes(ByteBuffer.wrap(buffer, 0, length)));
    }
  }
}
