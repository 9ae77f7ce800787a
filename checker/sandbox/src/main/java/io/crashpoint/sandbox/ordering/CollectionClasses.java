package io.crashpoint.sandbox.ordering;

import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.Vector;

/**
 * Hides the subclasses that replace the JDK's collections. A serializer registers {@code
 * HashSet.class}, and looks up {@code value.getClass()}.
 */
public final class CollectionClasses {
  private static final String COPY_PREFIX = Sandbox.RELOCATION_PREFIX.replace('/', '.');

  private CollectionClasses() {}

  /** Returns the class that {@code receiver} would have in a real JVM. */
  @Replaces(Object.class)
  public static Class<?> getClass(Object receiver) {
    Class<?> type = receiver.getClass();
    boolean isCollection =
        receiver instanceof HashMap
            || receiver instanceof HashSet
            || receiver instanceof Hashtable
            || receiver instanceof Vector;
    return isCollection ? findOriginal(type) : type;
  }

  private static Class<?> findOriginal(Class<?> type) {
    Class<?> superclass = type.getSuperclass();
    String name = type.getName();
    return superclass != null && name.startsWith(COPY_PREFIX) && name.endsWith(superclass.getName())
        ? superclass
        : type;
  }
}
