package io.crashpoint.simulator.network;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Bounds the size of a payload by all that it refers to. It calls no code of the target. */
final class PayloadSize {
  private static final int FIELD_BYTES = 8;

  private final ArrayDeque<Object> pendingObjects = new ArrayDeque<>();
  private long remainingBytes;

  private PayloadSize(long maxBytes) {
    remainingBytes = maxBytes;
  }

  /**
   * Returns whether {@code payload} is known to hold at most {@code maxBytes}. That is false if it
   * has a cycle, or an object of the JDK that may stand for further data.
   */
  static boolean isAtMost(Object payload, long maxBytes) {
    PayloadSize size = new PayloadSize(maxBytes);
    size.addField(payload);
    try {
      while (size.remainingBytes >= 0 && !size.pendingObjects.isEmpty()) {
        if (!size.addContent(size.pendingObjects.remove())) {
          return false;
        }
      }
    } catch (IllegalAccessException | LinkageError error) {
      return false; // The type of a field may be in an optional dependency.
    }
    return size.remainingBytes >= 0;
  }

  private void addField(@Nullable Object value) {
    remainingBytes -= FIELD_BYTES;
    if (value != null && remainingBytes >= 0) {
      pendingObjects.add(value);
    }
  }

  /** Returns false if the content of {@code object} is unknown. */
  private boolean addContent(Object object) throws IllegalAccessException {
    Class<?> type = object.getClass();
    if (object instanceof byte[] bytes) {
      remainingBytes -= bytes.length;
    } else if (object instanceof ByteBuffer buffer) {
      remainingBytes -= buffer.remaining();
    } else if (object instanceof String text) {
      remainingBytes -= text.length();
    } else if (object instanceof Object[] elements) {
      for (int index = 0; index < elements.length && remainingBytes >= 0; index++) {
        addField(elements[index]);
      }
    } else if (type.isArray()) {
      remainingBytes -= (long) FIELD_BYTES * Array.getLength(object);
    } else if (type == ArrayList.class || type.getName().startsWith("java.util.Immutable")) {
      // Any other list may delegate to one of the target.
      return object instanceof List<?> list && addContent(list.toArray());
    } else if (!isScalar(object)) {
      return addFields(object);
    }
    return true;
  }

  private static boolean isScalar(Object object) {
    return object instanceof Enum<?>
        || object instanceof Boolean
        || object instanceof UUID
        || (object instanceof Number && object.getClass().getPackageName().equals("java.lang"));
  }

  private boolean addFields(Object object) throws IllegalAccessException {
    for (Class<?> type = object.getClass();
        type != null && type != Object.class && type != Record.class;
        type = type.getSuperclass()) {
      if (type.getModule().isNamed()) {
        return false;
      }
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          addField(field.getType().isPrimitive() ? null : field.get(object));
        }
      }
    }
    return true;
  }
}
