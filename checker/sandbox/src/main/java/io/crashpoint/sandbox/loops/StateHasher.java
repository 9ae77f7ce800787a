package io.crashpoint.sandbox.loops;

import io.crashpoint.trace.Digests;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the objects that some roots reach, by structure and value. It runs no code of the target.
 * Only hashes of one JVM are comparable.
 */
final class StateHasher {
  /** The JVM's metadata and the loggers are shared with parallel runs, which change them. */
  private static final Pattern SHARED_CLASSES =
      Pattern.compile(
          "java\\.lang\\.(Class|Module|ThreadGroup|invoke\\..*|reflect\\..*)"
              + "|java\\.util\\.logging\\..*|.*\\.(slf4j|log4j|logback)\\..*");

  /** These classes of the checker stand for classes of the JDK, and hold the target's objects. */
  private static final Pattern SUBSTITUTE_CLASSES =
      Pattern.compile("io\\.crashpoint\\.sandbox\\.(concurrent|files|ordering|random|time)\\..*");

  private static final ClassValue<List<FieldReader>> FIELD_READERS =
      new ClassValue<>() {
        @Override
        protected List<FieldReader> computeValue(Class<?> type) {
          return listFieldReaders(type);
        }
      };

  private final IdentityHashMap<Object, Integer> objectIndexes = new IdentityHashMap<>();
  private final ArrayDeque<Object> unvisited = new ArrayDeque<>();
  private final int maxObjectCount;
  private final int maxArrayLength;
  private long hash;
  private boolean truncated;

  /**
   * Visits the {@code maxObjectCount} nearest objects, and no array over {@code maxArrayLength}.
   */
  StateHasher(int maxObjectCount, int maxArrayLength) {
    this.maxObjectCount = maxObjectCount;
    this.maxArrayLength = maxArrayLength;
  }

  long hashObjects(List<?> roots) {
    roots.forEach(this::addValue);
    while (!unvisited.isEmpty()) {
      visitObject(unvisited.remove());
    }
    return hash;
  }

  /** Returns whether the hash omits a part of the state because of a limit. */
  boolean isTruncated() {
    return truncated;
  }

  private void addValue(@Nullable Object value) {
    if (value == null) {
      addNumber(-1);
    } else if (value instanceof Long number) {
      addNumber(number);
    } else if (isImmutableValue(value)) {
      addNumber(value.hashCode());
    } else if (objectIndexes.containsKey(value)) {
      addNumber(objectIndexes.get(value));
    } else if (objectIndexes.size() == maxObjectCount) {
      truncated = true;
    } else {
      addNumber(value.getClass().getName().hashCode());
      objectIndexes.put(value, objectIndexes.size());
      unvisited.add(value);
    }
  }

  private static boolean isImmutableValue(Object value) {
    return value instanceof String
        || value instanceof Integer
        || value instanceof Boolean
        || value instanceof Byte
        || value instanceof Short
        || value instanceof Character
        || value instanceof Float
        || value instanceof Double;
  }

  private void addNumber(long number) {
    hash = Digests.combine(hash, number);
  }

  private void visitObject(Object object) {
    if (!object.getClass().isArray()) {
      FIELD_READERS.get(object.getClass()).forEach(reader -> addValue(reader.readValue(object)));
    } else if (Array.getLength(object) > maxArrayLength) {
      truncated = true;
    } else if (object instanceof Object[] elements) {
      Arrays.stream(elements).forEach(this::addValue);
    } else {
      addNumber(Arrays.deepHashCode(new Object[] {object}));
    }
  }

  private static List<FieldReader> listFieldReaders(Class<?> type) {
    List<FieldReader> readers = new ArrayList<>();
    if (SHARED_CLASSES.matcher(type.getName()).matches()
        || ClassLoader.class.isAssignableFrom(type)
        || Thread.class.isAssignableFrom(type)
        || Reference.class.isAssignableFrom(type)) {
      return readers;
    }
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      // The references of a file or a state machine lead to the whole simulation.
      boolean followsReferences =
          !StateHasher.class.getClassLoader().equals(owner.getClassLoader())
              || SUBSTITUTE_CLASSES.matcher(owner.getName()).matches();
      for (Field field : listDeclaredFields(owner)) {
        if (!Modifier.isStatic(field.getModifiers())
            && (followsReferences || field.getType().isPrimitive())) {
          FieldReader.createReader(field).ifPresent(readers::add);
        }
      }
    }
    return readers;
  }

  private static Field[] listDeclaredFields(Class<?> type) {
    try {
      return type.getDeclaredFields();
    } catch (LinkageError missingOptionalDependency) {
      return new Field[0];
    }
  }
}
