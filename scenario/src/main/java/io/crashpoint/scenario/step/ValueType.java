package io.crashpoint.scenario.step;

import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LossKind;
import io.crashpoint.trace.NodeSet;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The syntax and range of a setting or step parameter. Every value is held as a {@code long}. */
public sealed interface ValueType {
  long MILLISECOND = 1_000;
  long SECOND = 1_000_000;

  ValueType PERCENT = createInteger(0, 100);
  ValueType BOOLEAN = new Names(List.of("false", "true"));

  /** Held in microseconds. */
  ValueType DURATION = createDuration(0, 3_600 * SECOND);

  /**
   * Returns the value that {@code text} denotes.
   *
   * @throws IllegalArgumentException with a message that says what is expected
   */
  long parse(String text);

  String format(long value);

  /** Returns a phrase that says which values are valid. */
  String describe();

  static ValueType createInteger(long minimum, long maximum) {
    return new Quantity("an integer", List.of(new Unit("", 1)), minimum, maximum);
  }

  static ValueType createDuration(long minimumMicros, long maximumMicros) {
    List<Unit> units =
        List.of(
            new Unit("h", 3_600 * SECOND),
            new Unit("m", 60 * SECOND),
            new Unit("s", SECOND),
            new Unit("ms", MILLISECOND),
            new Unit("us", 1));
    return new Quantity("a duration", units, minimumMicros, maximumMicros);
  }

  static ValueType createSize(long minimumBytes, long maximumBytes) {
    List<Unit> units =
        List.of(
            new Unit("GB", 1_000_000_000),
            new Unit("GiB", 1 << 30),
            new Unit("MB", 1_000_000),
            new Unit("MiB", 1 << 20),
            new Unit("KB", 1_000),
            new Unit("KiB", 1 << 10),
            new Unit("", 1),
            new Unit("B", 1));
    return new Quantity("a size", units, minimumBytes, maximumBytes);
  }

  /**
   * Returns the type whose values are the ordinals of {@code constants}, spelled as {@link
   * #formatName} does.
   */
  static ValueType createEnum(Enum<?>[] constants) {
    return new Names(Arrays.stream(constants).map(ValueType::formatName).toList());
  }

  /** Returns the spelling of an enum value in files and reports: power-loss for POWER_LOSS. */
  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static IllegalArgumentException createError(ValueType type, String text) {
    return new IllegalArgumentException(
        "expected " + type.describe() + ", but found '" + text + "'");
  }

  /** A suffix and its multiplier. */
  record Unit(String suffix, long factor) {}

  /** A number with a unit; {@code units} are in the order of preference for formatting. */
  record Quantity(String noun, List<Unit> units, long minimum, long maximum) implements ValueType {
    private static final Pattern SYNTAX =
        Pattern.compile("(-?[0-9][0-9_]{0,25}(?:\\.[0-9]{1,9})?) ?([a-zA-Z%]*)");

    @Override
    public long parse(String text) {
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
            return value.longValueExact();
          }
        }
      }
      throw createError(this, text);
    }

    @Override
    public String format(long value) {
      Unit unit =
          units.stream()
              .filter(candidate -> value % candidate.factor() == 0)
              .findFirst()
              .orElseThrow();
      return value == 0 ? "0" : value / unit.factor() + unit.suffix();
    }

    @Override
    public String describe() {
      return minimum == Long.MIN_VALUE
          ? noun
          : noun + " from " + format(minimum) + " to " + format(maximum);
    }
  }

  /** One of {@code names}, held as its index. */
  record Names(List<String> names) implements ValueType {
    @Override
    public long parse(String text) {
      int index = names.indexOf(text.strip().toLowerCase(Locale.ROOT).replace('_', '-'));
      if (index < 0) {
        throw createError(this, text);
      }
      return index;
    }

    @Override
    public String format(long value) {
      return names.get((int) value);
    }

    @Override
    public String describe() {
      return "one of " + String.join(", ", names);
    }
  }

  /** A {@link NodeSet}, plus bits for selectors that are resolved when a step runs. */
  record Nodes() implements ValueType {
    /** Selects the leader with the highest term, if there is one. */
    public static final long LEADER = 1L << 32;

    /** Selects every node that has been started. */
    public static final long ALL = 1L << 33;

    @Override
    public long parse(String text) {
      long nodes = 0;
      for (String name : text.split(",", -1)) {
        nodes |=
            switch (name.strip().toLowerCase(Locale.ROOT)) {
              case "leader" -> LEADER;
              case "all" -> ALL;
              case "none" -> 0L;
              default -> NodeSet.createSingleton(NodeSet.parseNode(name.strip()));
            };
      }
      return nodes;
    }

    @Override
    public String format(long value) {
      if ((value & ALL) != 0) {
        return "all";
      }
      String names = NodeSet.formatNodes(value & ~LEADER);
      if ((value & LEADER) != 0) {
        return names.isEmpty() ? "leader" : "leader," + names;
      }
      return names.isEmpty() ? "none" : names;
    }

    @Override
    public String describe() {
      return "node names (A, B, ...), leader or all";
    }
  }

  /** A {@link Loss}: its kind in the high half and its parameter in the low half. */
  record DiskLoss() implements ValueType {
    public static long encode(Loss loss) {
      return (long) loss.kind().ordinal() << 32 | Integer.toUnsignedLong(loss.parameter());
    }

    public static Loss decode(long value) {
      return new Loss(LossKind.values()[(int) (value >>> 32)], (int) value);
    }

    @Override
    public long parse(String text) {
      return encode(Loss.parse(text.strip().toLowerCase(Locale.ROOT)));
    }

    @Override
    public String format(long value) {
      return decode(value).toString();
    }

    @Override
    public String describe() {
      return "a class of loss, such as all, none or journal-prefix:2";
    }
  }
}
