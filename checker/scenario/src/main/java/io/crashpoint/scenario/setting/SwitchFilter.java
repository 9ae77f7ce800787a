package io.crashpoint.scenario.setting;

import io.crashpoint.trace.Digests;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The thread switches that a shrunk scenario keeps.
 *
 * @param ids each names one switch, or all switches in one method; empty keeps every switch
 */
public record SwitchFilter(Set<Integer> ids) {
  static final ValueType<SwitchFilter> TYPE =
      new ValueType.Text<>("all, or switch ids such as s1f0-s2a7", SwitchFilter::parse);

  private static final String ALL = "all";

  private static SwitchFilter parse(String text) {
    String lowerCase = text.toLowerCase(Locale.ROOT);
    Set<Integer> ids = new HashSet<>();
    for (String id : lowerCase.equals(ALL) ? new String[0] : lowerCase.split("-", -1)) {
      if (!id.matches("s[0-9a-f]{1,7}")) {
        throw new IllegalArgumentException("expected " + TYPE.describe());
      }
      ids.add(Integer.parseInt(id.substring(1), 16));
    }
    return new SwitchFilter(Set.copyOf(ids));
  }

  /** Returns the id, of 28 bits, of the method or switch with {@code hash}. */
  public static int createId(long hash) {
    return (int) (Digests.combine(0, hash) & 0xfffffff);
  }

  public boolean keepsSwitch(int methodId, int switchId) {
    return ids.isEmpty() || ids.contains(methodId) || ids.contains(switchId);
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
