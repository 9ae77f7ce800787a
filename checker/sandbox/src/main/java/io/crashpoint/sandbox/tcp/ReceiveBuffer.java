package io.crashpoint.sandbox.tcp;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** The bytes that have arrived on a connection, and that its process has not read. */
final class ReceiveBuffer {
  private final ArrayDeque<ByteBuffer> chunks = new ArrayDeque<>();
  private int byteCount;

  void addBytes(ByteBuffer data) {
    chunks.add(data);
    byteCount += data.remaining();
  }

  /** Moves as many bytes as fit to {@code destination}; returns their number. */
  int moveBytes(ByteBuffer destination) {
    int movedCount = Math.min(byteCount, destination.remaining());
    for (int remainingCount = movedCount; remainingCount > 0; ) {
      ByteBuffer chunk = chunks.element();
      int count = Math.min(remainingCount, chunk.remaining());
      destination.put(chunk.array(), chunk.arrayOffset() + chunk.position(), count);
      remainingCount -= count;
      if (!chunk.position(chunk.position() + count).hasRemaining()) {
        chunks.remove();
      }
    }
    byteCount -= movedCount;
    return movedCount;
  }

  int getByteCount() {
    return byteCount;
  }

  void clearBytes() {
    chunks.clear();
    byteCount = 0;
  }
}
