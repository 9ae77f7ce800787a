package io.crashpoint.triage.finding;

import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.Scenario;
import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** How many of {@code runCount} runs have each trait: a value of a setting, or a kind of step. */
public record TraitCounts(long runCount, SortedMap<String, Long> countsByTrait) {
  public static final TraitCounts NO_RUNS = new TraitCounts(0, new TreeMap<>());

  /** Returns the counts of one run with {@code traits}. */
  public static TraitCounts countRun(Collection<String> traits) {
    SortedMap<String, Long> counts = new TreeMap<>();
    traits.forEach(trait -> counts.put(trait, 1L));
    return new TraitCounts(1, counts);
  }

  /** Returns the counts of the one run of {@code scenario}. */
  public static TraitCounts describeScenario(Scenario scenario) {
    Stream<String> settings =
        Settings.listSettings().stream()
            .map(setting -> setting.getKey() + "=" + scenario.settings().formatValue(setting));
    Stream<String> library =
        scenario.library().entrySet().stream().map(entry -> "library." + entry);
    Stream<String> actions = scenario.steps().stream().map(step -> Action.findAction(step).name());
    return countRun(Stream.concat(Stream.concat(settings, library), actions).toList());
  }

  public long getCount(String trait) {
    return countsByTrait.getOrDefault(trait, 0L);
  }

  /** Returns the counts of the runs of both. */
  public TraitCounts addCounts(TraitCounts other) {
    SortedMap<String, Long> sums = new TreeMap<>(countsByTrait);
    other.countsByTrait.forEach((trait, count) -> sums.merge(trait, count, Long::sum));
    return new TraitCounts(runCount + other.runCount, sums);
  }
}
