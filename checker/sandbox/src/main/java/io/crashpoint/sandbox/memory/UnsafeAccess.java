package io.crashpoint.sandbox.memory;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.util.Locale;
import java.util.Map;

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

  /** Returns the JDK's own lookup, which has access to every member. */
  public static MethodHandles.Lookup getTrustedLookup() {
    // This call initializes the class that declares the field.
    return (MethodHandles.Lookup) getStaticField(MethodHandles.lookup().getClass(), "IMPL_LOOKUP");
  }

  /** Returns the static field {@code name} of the initialized class {@code owner}. */
  public static Object getStaticField(Class<?> owner, String name) {
    try {
      Object unsafe = getUnsafe();
      Class<?> unsafeClass = unsafe.getClass();
      Field field = owner.getDeclaredField(name);
      return unsafeClass
          .getMethod("getObject", Object.class, long.class)
          .invoke(
              unsafe,
              unsafeClass.getMethod("staticFieldBase", Field.class).invoke(unsafe, field),
              unsafeClass.getMethod("staticFieldOffset", Field.class).invoke(unsafe, field));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(
          "cannot read " + name + " of " + owner + " through sun.misc.Unsafe", exception);
    }
  }

  /**
   * Returns an instance of {@code type} on which no constructor has run, with {@code
   * valuesByField}.
   */
  public static <T> T createInstance(Class<T> type, Map<String, Object> valuesByField) {
    try {
      Object unsafe = getUnsafe();
      Class<?> unsafeClass = unsafe.getClass();
      Object instance = unsafeClass.getMethod("allocateInstance", Class.class).invoke(unsafe, type);
      for (Map.Entry<String, Object> entry : valuesByField.entrySet()) {
        Field field = type.getDeclaredField(entry.getKey());
        Object offset =
            unsafeClass.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
        Class<?> valueType = field.getType().isPrimitive() ? field.getType() : Object.class;
        unsafeClass
            .getMethod(getAccessorName("put", field), Object.class, long.class, valueType)
            .invoke(unsafe, instance, offset, entry.getValue());
      }
      return type.cast(instance);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot create " + type + " through sun.misc.Unsafe", exception);
    }
  }

  /** Returns a name such as {@code getInt} or {@code putObject}. */
  static String getAccessorName(String prefix, Field field) {
    String typeName = field.getType().isPrimitive() ? field.getType().getName() : "object";
    return prefix + typeName.substring(0, 1).toUpperCase(Locale.ROOT) + typeName.substring(1);
  }
}
