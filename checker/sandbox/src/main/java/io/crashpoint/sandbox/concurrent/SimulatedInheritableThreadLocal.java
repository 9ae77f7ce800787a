package io.crashpoint.sandbox.concurrent;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Replaces {@link InheritableThreadLocal}. */
public class SimulatedInheritableThreadLocal<T> extends SimulatedThreadLocal<T> {
  protected @Nullable T childValue(@Nullable T parentValue) {
    return parentValue;
  }

  @SuppressWarnings("unchecked") // A value has the type of the variable that it is stored for.
  static void inheritValues(Map<Key, @Nullable Object> parent, Map<Key, @Nullable Object> child) {
    for (Key key : List.copyOf(parent.keySet())) {
      if (key.variable instanceof SimulatedInheritableThreadLocal<?> variable) {
        child.put(
            key, ((SimulatedInheritableThreadLocal<Object>) variable).childValue(parent.get(key)));
      }
    }
  }
}
