package io.crashpoint.sandbox.memory;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads an instance field of any class, also in a package that the JDK does not open. */
public final class FieldReader {
  private interface Getter {
    @Nullable Object getValue(Object object) throws ReflectiveOperationException;
  }

  private final Getter getter;

  private FieldReader(Getter getter) {
    this.getter = getter;
  }

  /** Returns no reader for a field of one of the JDK's records or lambdas. */
  public static Optional<FieldReader> createReader(Field field) {
    Class<?> owner = field.getDeclaringClass();
    if (field.trySetAccessible()) {
      return Optional.of(new FieldReader(field::get));
    }
    return owner.isHidden() || owner.isRecord()
        ? Optional.empty()
        : Optional.of(new FieldReader(createUnsafeGetter(field)));
  }

  private static Getter createUnsafeGetter(Field field) {
    String methodName = UnsafeAccess.getAccessorName("get", field);
    try {
      Object unsafe = UnsafeAccess.getUnsafe();
      Class<?> unsafeClass = unsafe.getClass();
      Object offset = unsafeClass.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
      Method method = unsafeClass.getMethod(methodName, Object.class, long.class);
      return object -> method.invoke(unsafe, object, offset);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot read " + field + " through sun.misc.Unsafe", exception);
    }
  }

  public @Nullable Object readValue(Object object) {
    try {
      return getter.getValue(object);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot read a field of " + object.getClass(), exception);
    }
  }
}
