package io.crashpoint.sandbox.concurrent;

import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Replaces {@link ThreadLocal}, with one value for each simulated thread. */
public class SimulatedThreadLocal<T> {
  private final Key key = new Key(this);

  /** Identifies a variable, whatever {@code equals} its subclass declares. */
  static final class Key {
    final SimulatedThreadLocal<?> variable;

    Key(SimulatedThreadLocal<?> variable) {
      this.variable = variable;
    }
  }

  public static <T> SimulatedThreadLocal<T> withInitial(Supplier<? extends T> supplier) {
    return new SimulatedThreadLocal<>() {
      @Override
      protected T initialValue() {
        return supplier.get();
      }
    };
  }

  protected @Nullable T initialValue() {
    return null;
  }

  @SuppressWarnings("unchecked") // Only values of type T are stored under the key.
  public @Nullable T get() {
    Map<Key, @Nullable Object> locals = SimulatedThread.currentThread().locals;
    T value = (T) locals.get(key);
    if (value == null && !locals.containsKey(key)) {
      value = initialValue();
      locals.put(key, value);
    }
    return value;
  }

  public void set(@Nullable T value) {
    SimulatedThread.currentThread().locals.put(key, value);
  }

  public void remove() {
    SimulatedThread.currentThread().locals.remove(key);
  }
}
