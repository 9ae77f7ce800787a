package io.crashpoint.simulator.fake;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;

/** Loops that advance only in state that no variable or static field of the library reaches. */
public final class SharedStateLibrary {
  private SharedStateLibrary() {}

  public static void countInSharedArray(Path directory) {
    while (SharedCounts.incrementElement()) {}
  }

  public static void countInSharedSingleton(Path directory) {
    while (SharedCounts.advanceSingleton()) {}
  }

  public static void countInSharedQueue(Path directory) {
    while (SharedCounts.QUEUE.add(SharedCounts.QUEUE.remove() + 1)) {}
  }

  public static void awaitSharedElement(Path directory) {
    while (SharedCounts.readElement() >= 0) {}
  }

  /** Ends after 20 million iterations. */
  public static void countInNativeMemory(Path directory) throws ReflectiveOperationException {
    Class<?> type = Class.forName("sun.misc.Unsafe");
    Field instance = type.getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    Object unsafe = instance.get(null);
    Object address = type.getMethod("allocateMemory", long.class).invoke(unsafe, Long.BYTES);
    type.getMethod("putLong", long.class, long.class).invoke(unsafe, address, 0);
    Method add = type.getMethod("getAndAddLong", Object.class, long.class, long.class);
    while ((long) add.invoke(unsafe, null, address, 1) < 20_000_000) {}
    type.getMethod("freeMemory", long.class).invoke(unsafe, address);
  }
}
