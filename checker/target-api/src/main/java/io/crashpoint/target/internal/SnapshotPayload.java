package io.crashpoint.target.internal;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.zip.CRC32C;

/**
 * A workload's part of a snapshot, in chunks, so that its size is not limited to that of an array.
 * It is written completely, and then read once.
 */
public final class SnapshotPayload extends OutputStream {
  private static final int MIN_CHUNK_BYTES = 256;

  /** Below the size from which G1 gives an array regions of its own. */
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final Deque<ByteBuffer> chunks = new ArrayDeque<>();
  private final CRC32C checksum = new CRC32C();
  private long byteCount;

  /** Returns the size that {@code descriptor}, a result of {@link #createDescriptor}, states. */
  public static long getByteCount(byte[] descriptor) {
    return ByteBuffer.wrap(descriptor).getLong();
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the size (long) and the CRC-32C (long) of the bytes that were written. */
  public byte[] createDescriptor() {
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(byteCount)
        .putLong(checksum.getValue())
        .array();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    writeBytes(ByteBuffer.wrap(bytes, offset, length), length);
  }

  /** Consumes up to {@code maxBytes} of {@code source}. */
  public void writeBytes(ByteBuffer source, long maxBytes) {
    long endCount = byteCount + Math.min(maxBytes, source.remaining());
    while (byteCount < endCount) {
      if (chunks.isEmpty() || chunks.getLast().limit() == chunks.getLast().capacity()) {
        long capacity = Math.min(MAX_CHUNK_BYTES, Math.max(MIN_CHUNK_BYTES, endCount));
        chunks.add(ByteBuffer.allocate((int) capacity).limit(0));
      }
      ByteBuffer chunk = chunks.getLast();
      int start = chunk.limit();
      int length = (int) Math.min(chunk.capacity() - start, endCount - byteCount);
      source.get(chunk.array(), chunk.arrayOffset() + start, length);
      checksum.update(chunk.array(), chunk.arrayOffset() + start, length);
      chunk.limit(start + length);
      byteCount += length;
    }
  }

  /** Moves up to {@code maxBytes} into {@code destination}, and returns their count. */
  public int readBytes(ByteBuffer destination, int maxBytes) {
    int readCount = 0;
    while (readCount < maxBytes && !chunks.isEmpty()) {
      ByteBuffer chunk = chunks.getFirst();
      int length = Math.min(chunk.remaining(), maxBytes - readCount);
      destination.put(chunk.array(), chunk.arrayOffset() + chunk.position(), length);
      readCount += length;
      if (!chunk.position(chunk.position() + length).hasRemaining()) {
        chunks.removeFirst();
      }
    }
    return readCount;
  }

  /** Returns a stream of all bytes. */
  public InputStream openStream() {
    return new SequenceInputStream(
        Collections.enumeration(
            chunks.stream()
                .map(
                    chunk ->
                        new ByteArrayInputStream(chunk.array(), chunk.arrayOffset(), chunk.limit()))
                .toList()));
  }
}
