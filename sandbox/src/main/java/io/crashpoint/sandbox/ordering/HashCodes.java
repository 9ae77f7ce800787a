package io.crashpoint.sandbox.ordering;

import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.StaticInitializers;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replaces identity hash codes, which differ between JVMs. Each target class that would inherit
 * {@link Object#hashCode} gets a field that is assigned on first use, from a counter of the run.
 */
public final class HashCodes {
  private static final ClassValue<Boolean> INHERITS_HASH_CODE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          Class<?> declaringClass = findHashCodeOwner(type);
          return declaringClass == Object.class || declaringClass == Enum.class;
        }
      };

  private HashCodes() {}

  /** Avoids reflection on a target's class, which would load every type in its signatures. */
  private static Class<?> findHashCodeOwner(Class<?> type) {
    if (type.isArray()) {
      return Object.class;
    }
    try {
      if (type.getModule().isNamed()) {
        return type.getMethod("hashCode").getDeclaringClass();
      }
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      return lookup
          .revealDirect(lookup.findVirtual(type, "hashCode", MethodType.methodType(int.class)))
          .getDeclaringClass();
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot find hashCode of " + type.getName(), exception);
    }
  }

  /**
   * Returns the hash code of an object under construction, or 0 to assign it later. An object made
   * by a static initializer outlives the run, so it must not take a number from a run's counter.
   */
  public static int createInitialHashCode() {
    return StaticInitializers.isRunning() ? createHashCode("") : 0;
  }

  /** Returns {@code assignedHashCode}, or a new hash code for {@code object} if that is 0. */
  public static int ensureHashCode(Object object, int assignedHashCode) {
    return assignedHashCode != 0 ? assignedHashCode : createHashCode(object.getClass().getName());
  }

  /** Depends on the class alone, which is legal and needs no state. */
  @Replaces(System.class)
  public static int identityHashCode(@Nullable Object object) {
    if (object instanceof Enum<?> constant) {
      return constant.name().hashCode();
    }
    // The names of lambda classes contain an address.
    return object == null || object.getClass().isHidden()
        ? 0
        : object.getClass().getName().hashCode();
  }

  /** Also stands for {@link Object#hashCode}. */
  @Replaces(Objects.class)
  public static int hashCode(@Nullable Object object) {
    if (object instanceof String || object instanceof Long || object instanceof Integer) {
      return object.hashCode();
    }
    return object != null && INHERITS_HASH_CODE.get(object.getClass())
        ? identityHashCode(object)
        : Objects.hashCode(object);
  }

  @Replaces(Objects.class)
  public static int hash(@Nullable Object... values) {
    int result = 1;
    for (Object value : values) {
      result = 31 * result + hashCode(value);
    }
    return result;
  }

  /** Returns whether the JDK gives {@code object} an identity hash code that it cannot override. */
  static boolean hasJvmHashCode(@Nullable Object object) {
    return object instanceof Enum
        || object instanceof Class
        || (object != null && object.getClass() == Object.class);
  }

  private static int createHashCode(String className) {
    return Sandbox.getCurrent().getRunState().createHashCode(className);
  }
}
