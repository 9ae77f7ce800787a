package io.crashpoint.sandbox.files;

import io.crashpoint.sandbox.memory.DirectMemory;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Frees direct buffers deterministically. The real allocator would fill one with addresses and with
 * the data of parallel runs, so it is overwritten instead, and left to the garbage collector.
 */
final class DirectBuffers {
  private static final byte[] POISON = new byte[4096];

  static {
    Arrays.fill(POISON, (byte) 0xDD);
  }

  private DirectBuffers() {}

  /** Returns false for a slice or a duplicate, which {@code Unsafe.invokeCleaner} refuses. */
  static boolean freeBuffer(ByteBuffer buffer) {
    if (!DirectMemory.hasCleaner(buffer)) {
      return false;
    }
    for (ByteBuffer view = buffer.duplicate().clear(); view.hasRemaining(); ) {
      view.put(POISON, 0, Math.min(POISON.length, view.remaining()));
    }
    return true;
  }
}
