package io.crashpoint.scenario.setting;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A number with a unit, from {@code minimum} through {@code maximum} base units.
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
          new Unit("h", 3_600 * SECOND),
          new Unit("m", 60 * SECOND),
          new Unit("s", SECOND),
          new Unit("ms", MILLISECOND),
          new Unit("us", 1));
  static final List<Unit> SIZE_UNITS =
      List.of(
          new Unit("GB", 1_000_000_000),
          new Unit("GiB", 1 << 30),
          new Unit("MB", 1_000_000),
          new Unit("MiB", 1 << 20),
          new Unit("KB", 1_000),
          new Unit("KiB", 1 << 10),
          new Unit("", 1),
          new Unit("B", 1));
  private static final Pattern SYNTAX =
      Pattern.compile("(-?[0-9][0-9_]{0,25}(?:\\.[0-9]{1,9})?) ?([a-zA-Z%]*)");

  /** A suffix and its value in base units. */
  public record Unit(String suffix, long factor) {}

  /** Returns the type whose values are counts of base units. */
  public static Quantity<Long> createNumber(
      String noun, List<Unit> units, long minimum, long maximum) {
    return new Quantity<>(noun, units, minimum, maximum, Long::valueOf, Long::longValue);
  }

  @Override
  public T parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (matcher.matches()) {
      BigDecimal number = new BigDecimal(matcher.group(1).replace("_", ""));
      for (Unit unit : units) {
        BigDecimal value = number.multiply(BigDecimal.valueOf(unit.factor()));
        if ((unit.suffix().equalsIgnoreCase(matcher.group(2))
                || (number.signum() == 0 && matcher.group(2).isEmpty()))
            && value.stripTrailingZeros().scale() <= 0
            && value.compareTo(BigDecimal.valueOf(minimum)) >= 0
            && value.compareTo(BigDecimal.valueOf(maximum)) <= 0) {
          return fromBaseUnits.apply(value.longValueExact());
        }
      }
    }
    throw ValueType.createError(this, text);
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

  private String formatBaseUnits(long value) {
    Unit unit =
        units.stream()
            .filter(candidate -> value % candidate.factor() == 0)
            .findFirst()
            .orElseThrow();
    return value == 0 ? "0" : value / unit.factor() + unit.suffix();
  }
}
