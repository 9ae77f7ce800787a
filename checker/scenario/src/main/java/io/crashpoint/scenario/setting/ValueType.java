package io.crashpoint.scenario.setting;

import io.crashpoint.disk.Loss;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** The syntax and range of a setting or step parameter whose values have the type {@code T}. */
public sealed interface ValueType<T> permits Quantity, ValueType.Names, ValueType.Text {
  /** A millisecond in microseconds. */
  long MILLISECOND = 1_000;

  /** A second in microseconds. */
  long SECOND = 1_000_000;

  /** A percent in parts per million. */
  int PPM_PER_PERCENT = 10_000;

  ValueType<Long> PERCENT = createPercent(0, 100);
  ValueType<Boolean> BOOLEAN =
      new Names<>(
          List.of("false", "true"),
          List.of(false, true),
          Map.of("no", "false", "off", "false", "yes", "true", "on", "true"));
  ValueType<Duration> DURATION = createDuration(Duration.ZERO, Duration.ofHours(1));
  ValueType<Nodes> NODES = new Text<>("node names (A, B, ...), leader or all", Nodes::parse);
  ValueType<Loss> LOSS =
      new Text<>("a class of loss, such as all, none or journal-prefix:2", Loss::parse);

  /**
   * Returns the value that {@code text} denotes.
   *
   * @throws IllegalArgumentException with a message that says what is expected
   */
  T parse(String text);

  /** Inverts {@link #parse}. */
  String format(T value);

  /** Returns a phrase that says which values are valid. */
  String describe();

  static ValueType<Long> createInteger(long minimum, long maximum) {
    return Quantity.createNumber("an integer", Quantity.COUNT_UNITS, minimum, maximum);
  }

  static ValueType<Long> createPercent(long minimum, long maximum) {
    List<Quantity.Unit> units = List.of(new Quantity.Unit("", 1), new Quantity.Unit("%", 1));
    return Quantity.createNumber("an integer percentage", units, minimum, maximum);
  }

  /**
   * Returns the type of a percentage that may have a fraction. Its values are parts per million.
   */
  static ValueType<Long> createRate(long maximumPercent) {
    List<Quantity.Unit> units =
        List.of(new Quantity.Unit("", PPM_PER_PERCENT), new Quantity.Unit("%", PPM_PER_PERCENT));
    return Quantity.createNumber("a percentage", units, 0, maximumPercent * PPM_PER_PERCENT);
  }

  static ValueType<Long> createSize(long minimumBytes, long maximumBytes) {
    return Quantity.createNumber("a size", Quantity.SIZE_UNITS, minimumBytes, maximumBytes);
  }

  static ValueType<Duration> createDuration(Duration minimum, Duration maximum) {
    return new Quantity<>(
        "a duration",
        Quantity.DURATION_UNITS,
        Durations.toMicros(minimum),
        Durations.toMicros(maximum),
        Durations::fromMicros,
        Durations::toMicros);
  }

  /** Returns the type of {@code constants}, spelled as {@link #formatName} does. */
  static <E extends Enum<E>> ValueType<E> createEnum(E[] constants) {
    return new Names<>(
        Arrays.stream(constants).map(ValueType::formatName).toList(), List.of(constants));
  }

  /** Returns the spelling of an enum value in files and reports: power-loss for POWER_LOSS. */
  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns the error for a {@code text} that denotes no value of {@code type}. */
  static IllegalArgumentException createError(ValueType<?> type, String text) {
    return new IllegalArgumentException(
        "expected " + type.describe() + ", but found '" + text + "'");
  }

  /** One of {@code values}, each spelled as the element of {@code names} at its index. */
  record Names<T>(List<String> names, List<T> values, Map<String, String> namesByAlias)
      implements ValueType<T> {
    public Names(List<String> names, List<T> values) {
      this(names, values, Map.of());
    }

    @Override
    public T parse(String text) {
      String name = text.strip().toLowerCase(Locale.ROOT).replace('_', '-');
      int index = names.indexOf(namesByAlias.getOrDefault(name, name));
      if (index < 0) {
        throw ValueType.createError(this, text);
      }
      return values.get(index);
    }

    @Override
    public String format(T value) {
      return names.get(values.indexOf(value));
    }

    @Override
    public String describe() {
      return "one of " + String.join(", ", names);
    }
  }

  /** A value whose {@code toString} is the inverse of {@code parser}. */
  record Text<T>(String description, Function<String, T> parser) implements ValueType<T> {
    @Override
    public T parse(String text) {
      return parser.apply(text.strip());
    }

    @Override
    public String format(T value) {
      return value.toString();
    }

    @Override
    public String describe() {
      return description;
    }
  }
}
