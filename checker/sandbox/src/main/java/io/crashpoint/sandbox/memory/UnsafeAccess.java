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

  /**
   * Assigns {@code value} to the static field {@code name} of the initialized class {@code owner}.
   */
  public static void setStaticField(Class<?> owner, String name, Object value) {
    try {
      Object unsafe = getUnsafe();
      Field field = owner.getDeclaredField(name);
      Object base =
          unsafe.getClass().getMethod("staticFieldBase", Field.class).invoke(unsafe, field);
      Object offset =
          unsafe.getClass().getMethod("staticFieldOffset", Field.class).invoke(unsafe, field);
      unsafe
          .getClass()
          .getMethod("putObjectVolatile", Object.class, long.class, Object.class)
          .invoke(unsafe, base, offset, value);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(
          "cannot set " + name + " of " + owner + " through sun.misc.Unsafe", exception);
    }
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
