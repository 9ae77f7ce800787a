package io.crashpoint.sandbox.files;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls methods of classes that this module cannot be compiled against. */
final class ReflectiveCalls {
  private ReflectiveCalls() {}

  static Class<?> loadClass(String name) {
    try {
      return Class.forName(name);
    } catch (ClassNotFoundException exception) {
      throw new LinkageError("This JDK lacks " + name, exception);
    }
  }

  /** Invokes a public method that declares no checked exception, and throws what it throws. */
  static Object invokeMethod(
      Class<?> owner,
      String name,
      List<Class<?>> parameterTypes,
      @Nullable Object receiver,
      Object... arguments) {
    try {
      return owner
          .getMethod(name, parameterTypes.toArray(Class<?>[]::new))
          .invoke(receiver, arguments);
    } catch (ReflectiveOperationException exception) {
      if (exception.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw exception.getCause() instanceof Error error
          ? error
          : new LinkageError("Cannot call " + owner.getName() + "." + name, exception);
    }
  }
}
