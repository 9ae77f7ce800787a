package io.crashpoint.simulator.fake;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;

/** Loops that advance only in state that no variable or static field of the library reaches. */
public final class SharedStateLibrary {
  /** A singleton, which all nodes and runs share. */
  @SuppressWarnings("ImmutableEnumChecker")
  public enum Cursor {
    INSTANCE;

    private static long count;
    long position;

    boolean advancePosition() {
      return ++position > 0;
    }

    static boolean incrementCount() {
      return ++count > 0;
    }
  }

  private static long staticCount;

  private SharedStateLibrary() {}

  public static void countInStaticField(Path directory) {
    while (++staticCount > 0) {}
  }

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

  public static void countInDistantObject(Path directory) {
    while (SharedCounts.incrementDistantElement()) {}
  }

  public static void countInEnumConstant(Path directory) {
    while (Cursor.INSTANCE.advancePosition()) {}
  }

  public static void countInEnumValues(Path directory) {
    while (Cursor.values()[0].advancePosition()) {}
  }

  public static void countInEnumClass(Path directory) {
    while (Cursor.incrementCount()) {}
  }

  public static void awaitEnumConstant(Path directory) {
    while (Cursor.INSTANCE.position >= 0) {}
  }

  public static void countInNativeMemory(Path directory) throws ReflectiveOperationException {
    Object unsafe = getUnsafe();
    long address = allocateCounter();
    Method add = unsafe.getClass().getMethod("getAndAddLong", Object.class, long.class, long.class);
    while ((long) add.invoke(unsafe, null, address, 1) >= 0) {}
  }

  public static void countThroughMethodHandle(Path directory) throws Throwable {
    MethodHandle add = findUnsafeMethod("getAndAddLong", Object.class, long.class, long.class);
    long address = allocateCounter();
    while ((long) add.invokeExact((Object) null, address, 1L) >= 0) {}
  }

  public static void awaitNativeMemory(Path directory) throws Throwable {
    MethodHandle swap = findUnsafeMethod("getAndSetLong", Object.class, long.class, long.class);
    long address = allocateCounter();
    while ((long) swap.invokeExact((Object) null, address, 7L) >= 0) {}
  }

  /** Ends after 2 billion iterations. */
  public static void countInCopiedMemory(Path directory) throws Throwable {
    MethodHandle copy =
        findUnsafeMethod(
            "copyMemory", Object.class, long.class, Object.class, long.class, long.class);
    long offset = getUnsafe().getClass().getField("ARRAY_LONG_BASE_OFFSET").getInt(null);
    long address = allocateCounter();
    while (incrementCopy(copy, address, offset) < 2_000_000_000) {}
  }

  public static void awaitCopiedMemory(Path directory) throws Throwable {
    MethodHandle copy =
        findUnsafeMethod(
            "copyMemory", Object.class, long.class, Object.class, long.class, long.class);
    long offset = getUnsafe().getClass().getField("ARRAY_LONG_BASE_OFFSET").getInt(null);
    long address = allocateCounter();
    long[] counts = new long[1];
    while (counts[0] == 0) {
      copy.invokeExact((Object) null, address, (Object) counts, offset, (long) Long.BYTES);
    }
  }

  private static long incrementCopy(MethodHandle copy, long address, long offset) throws Throwable {
    long[] counts = new long[1];
    copy.invokeExact((Object) null, address, (Object) counts, offset, (long) Long.BYTES);
    counts[0]++;
    copy.invokeExact((Object) counts, offset, (Object) null, address, (long) Long.BYTES);
    return counts[0];
  }

  private static long allocateCounter() throws ReflectiveOperationException {
    Object unsafe = getUnsafe();
    Class<?> type = unsafe.getClass();
    Object address = type.getMethod("allocateMemory", long.class).invoke(unsafe, Long.BYTES);
    type.getMethod("putLong", long.class, long.class).invoke(unsafe, address, 0);
    return (long) address;
  }

  private static MethodHandle findUnsafeMethod(String name, Class<?>... parameterTypes)
      throws ReflectiveOperationException {
    Object unsafe = getUnsafe();
    return MethodHandles.lookup()
        .unreflect(unsafe.getClass().getMethod(name, parameterTypes))
        .bindTo(unsafe);
  }

  private static Object getUnsafe() throws ReflectiveOperationException {
    Field instance = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    return instance.get(null);
  }
}
