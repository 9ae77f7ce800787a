package io.crashpoint.triage.shrink;

import io.crashpoint.simulator.node.ThreadSwitch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Lists the edits that remove thread switches from a run. */
final class SwitchEdits {
  /** Bounds the length of a seed. */
  private static final int MAX_SWITCH_COUNT = 8_192;

  private static final double EXPECTED_GROUP_COUNT = 2;
  private static final double MAX_RISK = 0.5;

  /** The value of the removal of all switches. A bounded plan has a value of at least 1. */
  private static final double TOTAL_VALUE = 64;

  /** A switch that stops its thread is this many times as likely to be needed as a yield. */
  private static final double DELAY_WEIGHT = 4;

  private SwitchEdits() {}

  /** Returns an edit that removes each group of switches with equal {@code groupFunction}. */
  static List<Edit> listEdits(Trial trial, Function<ThreadSwitch, Integer> groupFunction) {
    List<ThreadSwitch> switches = trial.outcome().statistics().getThreadSwitches();
    Map<Integer, List<ThreadSwitch>> groups =
        switches.stream()
            .collect(Collectors.groupingBy(groupFunction, LinkedHashMap::new, Collectors.toList()));
    if (groups.size() < 2 || switches.size() > MAX_SWITCH_COUNT) {
      return List.of();
    }
    double totalWeight = groups.values().stream().mapToDouble(SwitchEdits::weighGroup).sum();
    List<Edit> edits = new ArrayList<>();
    groups.forEach(
        (key, group) ->
            edits.add(
                new Edit(
                    Edit.Kind.SWITCHES,
                    key,
                    () -> "preemption at " + group.get(0).site(),
                    TOTAL_VALUE * group.size() / switches.size(),
                    Math.min(MAX_RISK, EXPECTED_GROUP_COUNT * weighGroup(group) / totalWeight),
                    candidate -> candidate.removeSwitches(group))));
    return edits;
  }

  private static double weighGroup(List<ThreadSwitch> group) {
    return Math.sqrt(
        group.stream()
            .mapToDouble(each -> each.delayMicros() == 0 ? 1 : DELAY_WEIGHT * DELAY_WEIGHT)
            .sum());
  }
}
