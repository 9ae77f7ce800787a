package io.crashpoint.triage.location;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.triage.finding.CodeLocation;
import io.crashpoint.triage.location.RunCoverage.Branch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Finds the code that a library setting selects, by comparing runs with and without it. */
public final class SettingCoverage {
  private static final int SEED_COUNT = 4;

  private SettingCoverage() {}

  /**
   * For each library setting of {@code scenario} that is not the default, returns one line of each
   * method with a branch that all runs with the setting take, and none with the default.
   *
   * @param maxEventCount ends each run
   * @param overdue once true, no further setting is compared
   */
  public static SortedMap<String, List<CodeLocation>> findSelectedCode(
      LoadedTarget target, Scenario scenario, long maxEventCount, BooleanSupplier overdue) {
    SortedMap<String, List<CodeLocation>> locationsBySetting = new TreeMap<>();
    List<Set<Branch>> runsWith = new ArrayList<>();
    target
        .getTarget()
        .getSettingChoices()
        .forEach(
            (name, choices) -> {
              String value = scenario.library().getOrDefault(name, choices.get(0));
              if (!value.equals(choices.get(0)) && !overdue.getAsBoolean()) {
                if (runsWith.isEmpty()) {
                  runsWith.addAll(recordRuns(target, scenario, maxEventCount));
                }
                Set<Branch> selected = new LinkedHashSet<>(runsWith.get(0));
                runsWith.forEach(selected::retainAll);
                recordRuns(target, scenario.withLibrarySetting(name, choices.get(0)), maxEventCount)
                    .forEach(selected::removeAll);
                Set<String> methods = new HashSet<>();
                locationsBySetting.put(
                    name + ": " + value,
                    selected.stream()
                        .map(branch -> branch.findLocation(target))
                        .filter(location -> methods.add(location.formatMethod()))
                        .toList());
              }
            });
    return locationsBySetting;
  }

  private static List<Set<Branch>> recordRuns(
      LoadedTarget target, Scenario scenario, long maxEventCount) {
    return IntStream.range(0, SEED_COUNT)
        .mapToObj(
            offset ->
                RunCoverage.recordRun(
                        target,
                        scenario.withSeedAndFaults(scenario.seed() + offset, scenario.faults()),
                        maxEventCount)
                    .getBranches())
        .toList();
  }
}
