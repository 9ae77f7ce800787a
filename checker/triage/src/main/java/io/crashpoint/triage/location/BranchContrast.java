package io.crashpoint.triage.location;

import io.crashpoint.model.Rule;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.triage.finding.CodeLocation;
import io.crashpoint.triage.location.RunCoverage.Branch;
import io.crashpoint.triage.probe.BoundedReplay;
import io.crashpoint.triage.shrink.FailingRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds the branches that all failing variants of a finding take, and few similar runs that pass.
 * Any number of threads may add trials.
 */
public final class BranchContrast {
  private static final int MAX_PASSING_RUN_COUNT = 120;
  private static final int MAX_TRIAL_COUNT = 400;
  private static final int MIN_PASSING_RUN_COUNT = 4;
  private static final double MAX_PASSING_SHARE = 0.5;
  private static final int IDLE_ELECTION_TIMEOUTS = 35;
  private static final int MAX_ROW_COUNT = 20;
  private static final int MAX_ROWS_PER_METHOD = 2;

  /**
   * A branch, and the number of passing runs that take it.
   *
   * @param eventNumber the last event before the first failing run first takes it
   */
  public record Row(CodeLocation location, long eventNumber, int passingRunCount) {}

  /** The {@code rows} are in the order of their events. */
  public record Result(int failingRunCount, int passingRunCount, List<Row> rows) {}

  private final LoadedTarget target;
  private final List<FailingRun> failingRuns;
  private final SortedMap<Integer, RunCoverage> failingCoverage = new TreeMap<>();
  private final Map<Branch, Integer> passingCounts = new HashMap<>();
  private final AtomicInteger trialCount = new AtomicInteger();
  private int passingRunCount;

  public BranchContrast(LoadedTarget target, List<FailingRun> failingRuns) {
    this.target = target;
    this.failingRuns = failingRuns;
  }

  public synchronized boolean isComplete() {
    return failingCoverage.size() == failingRuns.size()
        && (passingRunCount >= MAX_PASSING_RUN_COUNT || trialCount.get() >= MAX_TRIAL_COUNT);
  }

  /**
   * Records one failing run, or a neighbour of one. At first, every other trial is a failing one.
   */
  public void runTrial() {
    int number = trialCount.getAndIncrement();
    int index = number / 2 % failingRuns.size();
    FailingRun run = failingRuns.get(index);
    if (number % 2 == 0 && number / 2 == index) {
      RunCoverage coverage =
          RunCoverage.recordRun(target, run.getScenario(), run.getSymptomEventCount());
      synchronized (this) {
        failingCoverage.put(index, coverage);
      }
    } else {
      addNeighbour(
          RunCoverage.recordRun(
              target,
              drawNeighbour(run, number),
              BoundedReplay.computeEventLimit(run.getSymptomEventCount())));
    }
  }

  /**
   * Another seed rarely makes a frequent finding pass, so some neighbours lack a step or a fault.
   */
  private static Scenario drawNeighbour(FailingRun run, int number) {
    Scenario scenario = run.getScenario();
    RandomStream random = new RandomStream(0, "neighbours", number);
    List<Scenario> reduced = NeighbourScenarios.listReduced(scenario);
    Scenario neighbour =
        reduced.isEmpty() || random.drawPercent(70) ? scenario : random.drawElement(reduced);
    List<Step> steps = new ArrayList<>(neighbour.steps());
    if (Objects.requireNonNull(run.getOutcome().violation()).rule() == Rule.NO_PROGRESS) {
      // Otherwise every timer of an idle cluster would distinguish a stall.
      steps.add(
          new Step.Wait(
              scenario
                  .settings()
                  .getValue(EnvironmentSettings.ELECTION_TIMEOUT)
                  .multipliedBy(IDLE_ELECTION_TIMEOUTS)));
      steps.add(new Step.Settle());
    }
    return new Scenario(
        random.nextLong(),
        neighbour.settings(),
        neighbour.library(),
        steps,
        neighbour.script(),
        neighbour.faults(),
        neighbour.masks());
  }

  private synchronized void addNeighbour(RunCoverage coverage) {
    if (coverage.hasPassed()) {
      passingRunCount++;
      coverage.getBranches().forEach(branch -> passingCounts.merge(branch, 1, Integer::sum));
    }
  }

  public synchronized Result getResult() {
    RunCoverage first = failingCoverage.get(0);
    if (first == null || passingRunCount < MIN_PASSING_RUN_COUNT) {
      return new Result(failingCoverage.size(), passingRunCount, List.of());
    }
    Set<CodeLocation> lines = new HashSet<>();
    Map<String, Integer> countsByMethod = new HashMap<>();
    List<Row> candidates =
        first.getFirstEventNumbers().entrySet().stream()
            .filter(
                entry ->
                    failingCoverage.values().stream()
                        .allMatch(coverage -> coverage.getBranches().contains(entry.getKey())))
            .map(
                entry ->
                    new Row(
                        entry.getKey().findLocation(target),
                        entry.getValue(),
                        passingCounts.getOrDefault(entry.getKey(), 0)))
            .filter(row -> row.passingRunCount() <= MAX_PASSING_SHARE * passingRunCount)
            .filter(
                row ->
                    target
                        .getLibraryCode()
                        .getMethod(row.location().formatTopLevelMethod())
                        .hasLogic())
            .sorted(Comparator.comparingInt(Row::passingRunCount))
            .toList();
    List<Row> rows =
        candidates.stream()
            .filter(
                row ->
                    lines.add(row.location())
                        && countsByMethod.merge(row.location().formatMethod(), 1, Integer::sum)
                            <= MAX_ROWS_PER_METHOD)
            .limit(MAX_ROW_COUNT)
            .sorted(Comparator.comparingLong(Row::eventNumber))
            .toList();
    return new Result(failingCoverage.size(), passingRunCount, rows);
  }
}
