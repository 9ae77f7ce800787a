package io.crashpoint.scenario.setting;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A set of consensus groups in a step. Bit n of {@code bits} stands for the group number n. */
public record Groups(long bits) {
  public static final int MAX_GROUP_COUNT = 32;
  public static final Groups FIRST = createSingleton(0);
  public static final Groups ALL = new Groups((1L << MAX_GROUP_COUNT) - 1);
  public static final ValueType<Groups> TYPE =
      new ValueType.Text<>("group numbers (0, 1, ...) or all", Groups::parse);

  public static Groups createSingleton(long groupNumber) {
    return new Groups(1L << groupNumber);
  }

  private static Groups parse(String text) {
    if (text.equalsIgnoreCase("all")) {
      return ALL;
    }
    ValueType<Long> numberType = ValueType.createInteger(0, MAX_GROUP_COUNT - 1);
    long bits = 0;
    for (String number : text.split(",", -1)) {
      bits |= 1L << numberType.parse(number.strip());
    }
    return new Groups(bits);
  }

  public boolean containsGroup(long groupNumber) {
    return (bits >>> groupNumber & 1) != 0;
  }

  /** Returns the group numbers in ascending order. */
  public List<Integer> listNumbers() {
    return IntStream.range(0, MAX_GROUP_COUNT).filter(this::containsGroup).boxed().toList();
  }

  @Override
  public String toString() {
    return equals(ALL)
        ? "all"
        : listNumbers().stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
