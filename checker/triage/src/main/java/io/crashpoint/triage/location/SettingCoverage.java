package io.crashpoint.triage.location;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.triage.finding.CodeLocation;
import io.crashpoint.triage.probe.BoundedReplay;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Finds the code that a library setting selects, by comparing runs with and without it. */
public final class SettingCoverage {
  private static final int SEED_COUNT = 4;
  private static final int MAX_LOCATION_COUNT = 16;

  private final LoadedTarget target;
  private final long maxEventCount;

  /** One outcome of the branch or the method entry {@code siteIndex}. */
  private record SiteOutcome(int siteIndex, int outcome) {}

  private SettingCoverage(LoadedTarget target, long maxEventCount) {
    this.target = target;
    this.maxEventCount = maxEventCount;
  }

  /**
   * For each library setting of {@code scenario} that is not the default, returns one line of each
   * method with a branch that all runs with the setting take, and none with the default.
   *
   * @param maxEventCount ends each run
   * @param overdue once true, no further setting is compared
   */
  public static SortedMap<String, List<CodeLocation>> findSelectedCode(
      LoadedTarget target, Scenario scenario, long maxEventCount, BooleanSupplier overdue) {
    SettingCoverage coverage = new SettingCoverage(target, maxEventCount);
    SortedMap<String, List<CodeLocation>> locationsBySetting = new TreeMap<>();
    List<Set<SiteOutcome>> runsWith = new ArrayList<>();
    new TreeMap<>(target.getTarget().getSettingChoices())
        .forEach(
            (name, choices) -> {
              String value = scenario.library().getOrDefault(name, choices.get(0));
              if (!value.equals(choices.get(0)) && !overdue.getAsBoolean()) {
                if (runsWith.isEmpty()) {
                  runsWith.addAll(coverage.recordRuns(scenario));
                }
                Set<SiteOutcome> selected = new LinkedHashSet<>(runsWith.get(0));
                runsWith.forEach(selected::retainAll);
                coverage
                    .recordRuns(scenario.withLibrarySetting(name, choices.get(0)))
                    .forEach(selected::removeAll);
                locationsBySetting.put(name + ": " + value, coverage.listLocations(selected));
              }
            });
    return locationsBySetting;
  }

  /** Returns the outcomes of each seed's run, in the order of their first execution. */
  private List<Set<SiteOutcome>> recordRuns(Scenario scenario) {
    List<Set<SiteOutcome>> runs = new ArrayList<>();
    for (int offset = 0; offset < SEED_COUNT; offset++) {
      Set<SiteOutcome> outcomes = new LinkedHashSet<>();
      CoverageRecorder.getCurrent()
          .recordEveryHit(
              (siteIndex, outcome) -> outcomes.add(new SiteOutcome(siteIndex, outcome)));
      try {
        var unused =
            BoundedReplay.runScenario(
                target.getInstrumentedCopy(),
                scenario.withSeedAndFaults(scenario.seed() + offset, scenario.faults()),
                maxEventCount);
      } finally {
        CoverageRecorder.getCurrent().restartRecording(null);
      }
      runs.add(outcomes);
    }
    return runs;
  }

  private List<CodeLocation> listLocations(Set<SiteOutcome> outcomes) {
    Set<String> methods = new HashSet<>();
    return outcomes.stream()
        .map(
            outcome ->
                CodeLocation.convertSite(
                    target.getInstrumentedCopy().getCoverage().getSite(outcome.siteIndex())))
        .filter(location -> methods.add(location.formatMethod()))
        .limit(MAX_LOCATION_COUNT)
        .toList();
  }
}
