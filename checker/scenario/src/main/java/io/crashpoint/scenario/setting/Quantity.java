package io.crashpoint.scenario.setting;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A number with a unit, from {@code minimum} through {@code maximum} base units. Several terms in
 * descending units are added, as in {@code 1m30s}.
 *
 * @param units in the order of preference for formatting
 */
public record Quantity<T>(
    String noun,
    List<Unit> units,
    long minimum,
    long maximum,
    LongFunction<T> fromBaseUnits,
    ToLongFunction<T> toBaseUnits)
    implements ValueType<T> {
  static final List<Unit> DURATION_UNITS =
      List.of(
          new Unit("h", 3_600 * SECOND, "hr", "hrs", "hour", "hours"),
          new Unit("m", 60 * SECOND, "min", "mins", "minute", "minutes"),
          new Unit("s", SECOND, "sec", "secs", "second", "seconds"),
          new Unit("ms", MILLISECOND, "msec", "millis", "millisecond", "milliseconds"),
          new Unit("us", 1, "µs", "usec", "micros", "microsecond", "microseconds"),
          new Unit("d", 86_400 * SECOND, "day", "days"));
  static final List<Unit> SIZE_UNITS =
      List.of(
          new Unit("GB", 1_000_000_000, "G"),
          new Unit("GiB", 1 << 30, "Gi"),
          new Unit("MB", 1_000_000, "M"),
          new Unit("MiB", 1 << 20, "Mi"),
          new Unit("KB", 1_000, "K"),
          new Unit("KiB", 1 << 10, "Ki"),
          new Unit("", 1),
          new Unit("B", 1, "byte", "bytes"));
  static final List<Unit> COUNT_UNITS = List.of(new Unit("", 1), new Unit("k", 1_000));

  /** A suffix, its value in base units, and its other spellings. */
  public record Unit(String suffix, long factor, List<String> aliases) {
    public Unit(String suffix, long factor, String... aliases) {
      this(suffix, factor, List.of(aliases));
    }

    private boolean hasSpelling(String text) {
      return Stream.concat(Stream.of(suffix), aliases.stream()).anyMatch(text::equalsIgnoreCase);
    }
  }

  /** Returns the type whose values are counts of base units. */
  public static Quantity<Long> createNumber(
      String noun, List<Unit> units, long minimum, long maximum) {
    return new Quantity<>(noun, units, minimum, maximum, Long::valueOf, Long::longValue);
  }

  @Override
  public T parse(String text) {
    List<NumberSyntax.Term> terms = NumberSyntax.parseTerms(text.strip());
    BigDecimal sum = BigDecimal.ZERO;
    long previousFactor = Long.MAX_VALUE;
    for (NumberSyntax.Term term : terms) {
      if (terms.size() == 1 && term.number().signum() == 0 && term.suffix().isEmpty()) {
        break;
      }
      long factor = findUnit(term.suffix()).orElseThrow(() -> createUnitError(text)).factor();
      if (factor >= previousFactor
          || (terms.size() > 1 && (term.number().signum() < 0 || term.suffix().isEmpty()))) {
        throw ValueType.createError(this, text);
      }
      previousFactor = factor;
      sum = sum.add(term.number().multiply(BigDecimal.valueOf(factor)));
    }
    if (terms.isEmpty()
        || sum.stripTrailingZeros().scale() > 0
        || sum.compareTo(BigDecimal.valueOf(minimum)) < 0
        || sum.compareTo(BigDecimal.valueOf(maximum)) > 0) {
      throw ValueType.createError(this, text);
    }
    return fromBaseUnits.apply(sum.longValueExact());
  }

  private Optional<Unit> findUnit(String suffix) {
    return units.stream().filter(unit -> unit.hasSpelling(suffix)).findFirst();
  }

  private IllegalArgumentException createUnitError(String text) {
    List<String> suffixes =
        units.stream().map(unit -> unit.suffix().isEmpty() ? "none" : unit.suffix()).toList();
    return new IllegalArgumentException(
        ValueType.createError(this, text).getMessage()
            + "; the valid units are "
            + String.join(", ", suffixes));
  }

  @Override
  public String format(T value) {
    return formatBaseUnits(toBaseUnits.applyAsLong(value));
  }

  @Override
  public String describe() {
    return minimum == Long.MIN_VALUE
        ? noun
        : noun + " from " + formatBaseUnits(minimum) + " to " + formatBaseUnits(maximum);
  }

  /** Uses the first unit that gives an integer, or else a decimal fraction of the first unit. */
  private String formatBaseUnits(long value) {
    Unit unit =
        units.stream()
            .filter(candidate -> value % candidate.factor() == 0)
            .findFirst()
            .orElse(units.get(0));
    BigDecimal number = BigDecimal.valueOf(value).divide(BigDecimal.valueOf(unit.factor()));
    return value == 0 ? "0" : number.toPlainString() + unit.suffix();
  }
}
