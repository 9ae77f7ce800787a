package io.crashpoint.sandbox.files;

import java.lang.reflect.Field;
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
    if (!hasCleaner(buffer)) {
      return false;
    }
    for (ByteBuffer view = buffer.duplicate().clear(); view.hasRemaining(); ) {
      view.put(POISON, 0, Math.min(POISON.length, view.remaining()));
    }
    return true;
  }

  /** No public method tells this. The caller uses {@code Unsafe} anyway. */
  private static boolean hasCleaner(ByteBuffer buffer) {
    try {
      Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
      Field instance = unsafeClass.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      Field cleaner = Class.forName("java.nio.DirectByteBuffer").getDeclaredField("cleaner");
      Object offset =
          unsafeClass.getMethod("objectFieldOffset", Field.class).invoke(unsafe, cleaner);
      return unsafeClass
              .getMethod("getObject", Object.class, long.class)
              .invoke(unsafe, buffer, offset)
          != null;
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot read the cleaner of a direct buffer", exception);
    }
  }
}
