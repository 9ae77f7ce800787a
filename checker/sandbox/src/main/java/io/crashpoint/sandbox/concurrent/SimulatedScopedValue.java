package io.crashpoint.sandbox.concurrent;

import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Replaces {@code ScopedValue}, whose real bindings belong to a platform thread. */
public final class SimulatedScopedValue {
  private final SimulatedThreadLocal<Carrier> binding = new SimulatedThreadLocal<>();

  private SimulatedScopedValue() {}

  /** Replaces {@code ScopedValue.CallableOp}. */
  @FunctionalInterface
  public interface CallableOp<R, X extends Throwable> {
    R call() throws X;
  }

  /** Replaces {@code ScopedValue.Carrier}: a list of bindings, the latest first. */
  public static final class Carrier {
    private final SimulatedScopedValue key;
    private final @Nullable Object value;
    private final @Nullable Carrier previous;

    private Carrier(SimulatedScopedValue key, @Nullable Object value, @Nullable Carrier previous) {
      this.key = Objects.requireNonNull(key);
      this.value = value;
      this.previous = previous;
    }

    public Carrier where(SimulatedScopedValue nextKey, @Nullable Object nextValue) {
      return new Carrier(nextKey, nextValue, this);
    }

    public @Nullable Object get(SimulatedScopedValue expectedKey) {
      if (key.equals(expectedKey)) {
        return value;
      } else if (previous == null) {
        throw new NoSuchElementException("No mapping present");
      }
      return previous.get(expectedKey);
    }

    public <R, X extends Throwable> R call(CallableOp<R, X> operation) throws X {
      return previous == null ? callBound(operation) : previous.call(() -> callBound(operation));
    }

    public void run(Runnable operation) {
      call(
          () -> {
            operation.run();
            return this;
          });
    }

    private <R, X extends Throwable> R callBound(CallableOp<R, X> operation) throws X {
      Carrier outerBinding = key.binding.get();
      key.binding.set(this);
      try {
        return operation.call();
      } finally {
        key.binding.set(outerBinding);
      }
    }
  }

  public static SimulatedScopedValue newInstance() {
    return new SimulatedScopedValue();
  }

  public static Carrier where(SimulatedScopedValue key, @Nullable Object value) {
    return new Carrier(key, value, null);
  }

  public boolean isBound() {
    return binding.get() != null;
  }

  public @Nullable Object get() {
    return orElseThrow(() -> new NoSuchElementException("ScopedValue not bound"));
  }

  public @Nullable Object orElse(Object other) {
    Objects.requireNonNull(other);
    return isBound() ? get() : other;
  }

  public <X extends Throwable> @Nullable Object orElseThrow(Supplier<X> exceptionSupplier)
      throws X {
    Carrier carrier = binding.get();
    if (carrier == null) {
      throw exceptionSupplier.get();
    }
    return carrier.value;
  }
}
