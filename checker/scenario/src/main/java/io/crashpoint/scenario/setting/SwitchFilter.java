package io.crashpoint.scenario.setting;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The thread switches that a shrunk scenario keeps.
 *
 * @param ids each names one switch, which takes place whatever the policy draws, or all drawn
 *     switches in one method; empty keeps every drawn switch
 */
public record SwitchFilter(Set<Integer> ids) {
  static final ValueType<SwitchFilter> TYPE =
      new ValueType.Text<>("all, or switch ids such as s1f0-s2a7", SwitchFilter::parse);

  private static final String ALL = "all";
  private static final int KIND_MASK = 3;

  /** What an id names, which its low bits say. */
  public enum Kind {
    METHOD,
    /** A switch that lets only the runnable threads go first. */
    YIELD,
    /** A switch that stops its thread for a part of an election timeout. */
    DELAY,
    /** A switch that stops its thread for up to several election timeouts. */
    LONG_DELAY
  }

  private static SwitchFilter parse(String text) {
    String lowerCase = text.toLowerCase(Locale.ROOT);
    Set<Integer> ids = new HashSet<>();
    for (String id : lowerCase.equals(ALL) ? new String[0] : lowerCase.split("-", -1)) {
      if (!id.matches("s[0-9a-f]{1,7}|s[0-7][0-9a-f]{7}")) {
        throw new IllegalArgumentException("expected " + TYPE.describe());
      }
      ids.add(Integer.parseInt(id.substring(1), 16));
    }
    return new SwitchFilter(Set.copyOf(ids));
  }

  /** Returns the id, of 31 bits, of the method or switch with {@code hash}. */
  public static int createId(long hash, Kind kind) {
    return ((int) hash & Integer.MAX_VALUE & ~KIND_MASK) | kind.ordinal();
  }

  public static Kind getKind(int id) {
    return Kind.values()[id & KIND_MASK];
  }

  /** Returns whether the drawn switches of the method with {@code methodId} take place. */
  public boolean keepsMethod(int methodId) {
    return ids.isEmpty() || ids.contains(methodId);
  }

  @Override
  public String toString() {
    return ids.isEmpty()
        ? ALL
        : ids.stream()
            .sorted()
            .map(id -> "s" + Integer.toHexString(id))
            .collect(Collectors.joining("-"));
  }
}
