package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports an escape if the initializer of an enum stores one of its constants, or its name, in the
 * static fields of an isolated class, or a constant of any enum in a collection or an array there.
 * That initializer runs once for all nodes, so it has only a temporary copy of those fields. Its
 * other writes are not reported, because they usually fill caches.
 */
public final class DiscardedWrites {
  /** Reaches an element of a collection in a singleton in a static field. */
  private static final int MAX_DEPTH = 3;

  private final Map<StaticFields, Integer> constantCounts = new LinkedHashMap<>();
  private final Class<?> enumClass;
  private final @Nullable DiscardedWrites outerDetector;
  private int initializerDepth;

  private DiscardedWrites(Class<?> enumClass, @Nullable DiscardedWrites outerDetector) {
    this.enumClass = enumClass;
    this.outerDetector = outerDetector;
  }

  /** Called at the start of the initializer of {@code enumClass}. */
  public static void startDetection(Class<?> enumClass) {
    getSingletons().put(DiscardedWrites.class, new DiscardedWrites(enumClass, findDetector()));
  }

  /** Called at the end of an enum's initializer, which that of another enum may have triggered. */
  public static void finishDetection() {
    checkFields();
    getSingletons()
        .computeIfPresent(
            DiscardedWrites.class, (type, detector) -> ((DiscardedWrites) detector).outerDetector);
  }

  /** Reports the first temporary copy that has gained a constant since its initialization. */
  private static void checkFields() {
    DiscardedWrites detector = findDetector();
    if (detector == null || detector.initializerDepth > 0) {
      return;
    }
    detector.constantCounts.forEach(
        (fields, initialCount) -> {
          if (detector.countConstants(fields, 0) > initialCount) {
            Escapes.reportEscape(
                "the initializer of an enum, which all nodes share, stores a constant in "
                    + fields.getClass().getName().replace(StaticFields.NAME_SUFFIX, "")
                    + "; list that class in sharedClasses");
          }
        });
  }

  /** Initializes a temporary copy. Each node repeats that, so its writes are not discarded. */
  static void initializeFields(StaticFields fields) {
    DiscardedWrites detector = findDetector();
    if (detector == null) {
      fields.initialize();
      return;
    }
    checkFields();
    detector.initializerDepth++;
    try {
      fields.initialize();
    } finally {
      detector.initializerDepth--;
    }
    detector.constantCounts.put(fields, 0);
    detector.constantCounts.replaceAll((copy, previous) -> detector.countConstants(copy, 0));
  }

  private static @Nullable DiscardedWrites findDetector() {
    return (DiscardedWrites) getSingletons().get(DiscardedWrites.class);
  }

  private static Map<Class<?>, Object> getSingletons() {
    return Sandbox.getCurrent().getRunState().getSingletons();
  }

  private int countConstants(@Nullable Object value, int depth) {
    if (enumClass.isInstance(value) || (value instanceof String text && isConstantName(text))) {
      return 1;
    }
    if (value == null || depth == MAX_DEPTH) {
      return 0;
    }
    // Another enum's constant in a field, such as the level of a cached logger, is no registration.
    boolean isContainer = value instanceof Object[] || !Sandbox.isTargetClass(value.getClass());
    return listReferents(value)
        .mapToInt(
            referent ->
                isContainer && referent instanceof Enum ? 1 : countConstants(referent, depth + 1))
        .sum();
  }

  private boolean isConstantName(String text) {
    try {
      return enumClass.getDeclaredField(text).isEnumConstant();
    } catch (NoSuchFieldException | NoClassDefFoundError otherText) {
      return false;
    }
  }

  private static Stream<?> listReferents(Object value) {
    if (value instanceof Object[] array) {
      return Arrays.stream(array);
    } else if (Sandbox.isTargetClass(value.getClass())) {
      // Parallel runs may be changing an object of a dependency, such as a logger.
      return value instanceof StaticFields || StaticFields.isIsolated(value.getClass())
          ? readFields(value).stream()
          : Stream.empty();
    } else if (value instanceof Map<?, ?> map) {
      return Stream.concat(map.keySet().stream(), map.values().stream());
    }
    return value instanceof Collection<?> collection ? collection.stream() : Stream.empty();
  }

  private static List<Object> readFields(Object owner) {
    List<Object> values = new ArrayList<>();
    try {
      for (Field field : owner.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          values.add(field.get(owner));
        }
      }
    } catch (IllegalAccessException | NoClassDefFoundError unreadableField) {
      // The type of a field is an absent optional dependency.
    }
    return values;
  }
}
