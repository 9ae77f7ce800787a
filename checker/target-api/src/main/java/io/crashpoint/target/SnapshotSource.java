package io.crashpoint.target;

import io.crashpoint.target.internal.SnapshotContent;
import io.crashpoint.target.internal.SnapshotPadding;
import io.crashpoint.trace.StateDigest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Streams the bytes of one captured state. */
public final class SnapshotSource {
  static final int BUFFER_BYTES = 1 << 18;

  private final byte[] header;
  private final Consumer<StateMachineCall> callListener;
  private long totalBytes;
  private final SnapshotPadding padding;
  private long offset;

  SnapshotSource(byte[] header, Consumer<StateMachineCall> callListener) {
    this.callListener = callListener;
    this.header = header;
    ByteBuffer fields = ByteBuffer.wrap(header);
    totalBytes = fields.getLong(SnapshotContent.TOTAL_SIZE_OFFSET);
    padding = new SnapshotPadding(fields.getLong(SnapshotContent.DIGEST_OFFSET));
  }

  StateDigest getState() {
    return SnapshotContent.decodeState(ByteBuffer.wrap(header));
  }

  void discardBytes() {
    totalBytes = 0;
  }

  /** Returns the size of the whole snapshot. */
  public long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the remaining bytes in arrays of at most {@code chunkBytes}. */
  public List<byte[]> readChunks(int chunkBytes) {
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
    if (offset == totalBytes) {
      return -1;
    }
    int byteCount = (int) Math.min(destination.remaining(), totalBytes - offset);
    int headerByteCount = (int) Math.max(0, Math.min(byteCount, header.length - offset));
    if (headerByteCount > 0) {
      destination.put(header, (int) offset, headerByteCount);
    }
    padding.copyTo(destination, byteCount - headerByteCount);
    offset += byteCount;
    return byteCount;
  }

  /**
   * Writes the next {@code maxBytes} to {@code output}, or fewer at the end. It stays open. An
   * injected failure is an {@link IOException} here.
   */
  public void writeTo(OutputStream output, long maxBytes) throws IOException {
    long endOffset = offset + Math.min(maxBytes, totalBytes - offset);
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
