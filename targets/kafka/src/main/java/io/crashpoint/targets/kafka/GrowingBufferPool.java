package io.crashpoint.targets.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Returns new buffers of the expected size instead of the requested 8 MB; Kafka's batch builder
 * grows a buffer when needed. Buffers cannot be shared between runs, because the leader reads a
 * batch's timestamp after it has released the batch.
 */
final class GrowingBufferPool implements MemoryPool {
  private static final int MIN_BUFFER_BYTES = 1024;

  private long expectedBytes;

  void setExpectedBytes(long byteCount) {
    expectedBytes = byteCount;
  }

  @Override
  public ByteBuffer tryAllocate(int maxBytes) {
    return ByteBuffer.allocate((int) Math.min(maxBytes, expectedBytes + MIN_BUFFER_BYTES));
  }

  @Override
  public void release(ByteBuffer buffer) {}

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
