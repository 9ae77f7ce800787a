package io.crashpoint.targets.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Reuses released buffers as Kafka's own pool does, so that a use after release has its real
 * effect. A buffer has the expected size instead of the requested 8 MB; Kafka's batch builder grows
 * it when needed. Each node needs its own pool, because the leader does read a batch that it has
 * released.
 */
final class GrowingBufferPool implements MemoryPool {
  private static final int MIN_BUFFER_BYTES = 1024;
  private static final int MAX_RETAINED_COUNT = 5;

  private final Queue<ByteBuffer> releasedBuffers = new ArrayDeque<>();
  private long expectedBytes;

  void setExpectedBytes(long byteCount) {
    expectedBytes = byteCount;
  }

  @Override
  public ByteBuffer tryAllocate(int maxBytes) {
    int capacity = (int) Math.min(maxBytes, expectedBytes + MIN_BUFFER_BYTES);
    ByteBuffer released = releasedBuffers.poll();
    return released != null && released.capacity() >= capacity
        ? released
        : ByteBuffer.allocate(capacity);
  }

  @Override
  public void release(ByteBuffer buffer) {
    buffer.clear();
    if (releasedBuffers.size() < MAX_RETAINED_COUNT) {
      releasedBuffers.add(buffer);
    }
  }

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
