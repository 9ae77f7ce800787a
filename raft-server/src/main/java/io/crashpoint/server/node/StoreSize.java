package io.crashpoint.server.node;

import io.crashpoint.server.config.MemoryLimits;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The size of the store, as a snapshot would encode it. */
final class StoreSize {
  private long keyCount;
  private long byteCount;

  /** Counts a write to {@code key}. A null value stands for an absent key. */
  synchronized void replaceValue(String key, byte @Nullable [] oldValue, byte @Nullable [] value) {
    int keyBytes = 2 * Integer.BYTES + key.getBytes(StandardCharsets.UTF_8).length;
    if (oldValue != null) {
      keyCount--;
      byteCount -= keyBytes + oldValue.length;
    }
    if (value != null) {
      keyCount++;
      byteCount += keyBytes + value.length;
    }
  }

  synchronized boolean exceedsLimits(MemoryLimits limits) {
    return byteCount > limits.getStoreBytes() || keyCount > limits.getKeyCount();
  }
}
