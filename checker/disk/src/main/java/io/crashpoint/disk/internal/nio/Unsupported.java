package io.crashpoint.disk.internal.nio;

import java.util.function.Consumer;

/** Refuses calls that the simulated disk does not model. */
public final class Unsupported {
  private static final ThreadLocal<Consumer<String>> LISTENER =
      ThreadLocal.withInitial(() -> callName -> {});

  private Unsupported() {}

  public static void setListener(Consumer<String> listener) {
    LISTENER.set(listener);
  }

  static UnsupportedOperationException createException(String callName) {
    LISTENER.get().accept(callName);
    return new UnsupportedOperationException("The simulated disk does not support " + callName);
  }
}
