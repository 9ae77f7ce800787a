package io.crashpoint.desugar;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Returns the results of each kind of lambda, conversion and record component. */
public final class Fixture implements Supplier<List<Object>> {
  private final List<Object> results = new ArrayList<>();

  private record Primitives(
      boolean flag, byte tiny, char letter, short small, int medium, float ratio) {}

  private record Value(long large, double real, @Nullable Object reference) {}

  private record Empty() {}

  private interface Named {
    private String getName() {
      return "name";
    }

    default Supplier<String> createSupplier() {
      return this::getName;
    }
  }

  @Override
  public List<Object> get() {
    callLambdas(1L << 40, 0.5);
    compareRecords();
    return results;
  }

  @SuppressWarnings("unchecked") // The last call must fail with a ClassCastException.
  private void callLambdas(long offset, double scale) {
    LongUnaryOperator capturing = value -> (long) (value * scale) + offset + results.size();
    results.add(capturing.applyAsLong(6));
    results.add(((BiFunction<Integer, Integer, Object>) Long::sum).apply(1, 2));
    results.add(((ToLongFunction<Character>) Long::reverse).applyAsLong('a'));
    results.add(((ToLongFunction<String>) Integer::valueOf).applyAsLong("7"));
    results.add(((IntToDoubleFunction) Long::signum).applyAsDouble(-3));
    results.add(((Supplier<Object>) Empty::new).get().toString());
    results.add(((IntFunction<int[]>) int[]::new).apply(2).length);
    results.add(new Named() {}.createSupplier().get());
    ((Consumer<Object>) results::add).accept("discarded result");
    results.add(createStatelessLambda().equals(createStatelessLambda()));
    try {
      results.add(((Function<Object, ?>) createStatelessLambda()).apply(1));
    } catch (ClassCastException exception) {
      results.add("rejected argument");
    }
  }

  private static Object createStatelessLambda() {
    return (Function<String, String>) String::valueOf;
  }

  private void compareRecords() {
    for (Object left : createRecords()) {
      results.add(left.hashCode());
      results.add(left.equals(null));
      createRecords().forEach(right -> results.add(left.equals(right)));
    }
  }

  private static List<Object> createRecords() {
    return List.of(
        new Empty(),
        new Primitives(true, (byte) -1, 'a', (short) -2, 3, Float.NaN),
        new Primitives(false, (byte) -1, 'a', (short) -2, 3, Float.NaN),
        new Value(1L << 40, 0.0, null),
        new Value(0, 0.0, null),
        new Value(0, -0.0, null),
        new Value(0, Double.NaN, null),
        new Value(0, 0.0, List.of(1)));
  }
}
