package io.crashpoint.sandbox.memory;

import java.lang.reflect.Field;

/**
 * Reaches {@code sun.misc.Unsafe} by reflection, since the compiler's release does not offer it.
 */
public final class UnsafeAccess {
  private UnsafeAccess() {}

  static Object getUnsafe() throws ReflectiveOperationException {
    Field instance = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    return instance.get(null);
  }

  /** Returns an instance of {@code type} on which no constructor has run. */
  public static <T> T allocateInstance(Class<T> type) {
    try {
      Object unsafe = getUnsafe();
      return type.cast(
          unsafe.getClass().getMethod("allocateInstance", Class.class).invoke(unsafe, type));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot allocate " + type + " through sun.misc.Unsafe", exception);
    }
  }
}
