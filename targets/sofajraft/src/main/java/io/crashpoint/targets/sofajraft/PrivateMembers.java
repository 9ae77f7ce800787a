package io.crashpoint.targets.sofajraft;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reaches the members that class {@code owner} declares, for which the library has no API. */
record PrivateMembers(Class<?> owner, Object instance) {
  <T> T readField(String name, Class<T> type) {
    try {
      return type.cast(findField(name).get(instance));
    } catch (ReflectiveOperationException exception) {
      throw createLinkageError(name, exception);
    }
  }

  void writeField(String name, @Nullable Object value) {
    try {
      findField(name).set(instance, value);
    } catch (ReflectiveOperationException exception) {
      throw createLinkageError(name, exception);
    }
  }

  void invokeMethod(String name, @Nullable Object... arguments) {
    try {
      Method method =
          Arrays.stream(owner.getDeclaredMethods())
              .filter(candidate -> candidate.getName().equals(name))
              .findFirst()
              .orElseThrow(NoSuchMethodException::new);
      method.setAccessible(true);
      method.invoke(instance, arguments);
    } catch (InvocationTargetException exception) {
      if (exception.getCause() instanceof Error error) {
        throw error;
      }
      throw new IllegalStateException(name + " failed", exception.getCause());
    } catch (ReflectiveOperationException exception) {
      throw createLinkageError(name, exception);
    }
  }

  private Field findField(String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private LinkageError createLinkageError(String name, Exception cause) {
    return new LinkageError(owner.getName() + " has no member " + name, cause);
  }
}
