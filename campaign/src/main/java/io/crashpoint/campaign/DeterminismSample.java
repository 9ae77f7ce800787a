package io.crashpoint.campaign;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Check;
import io.crashpoint.report.Formats;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Digests;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * Repeats a uniform sample of a campaign's runs from their seeds, and compares the trace digests.
 */
final class DeterminismSample {
  /** At most one run in this many is repeated, which bounds the cost in a small campaign. */
  private static final int MIN_RUNS_PER_REPEAT = 50;

  private final int maxCount;
  private final TreeMap<Long, RunResult> resultsByHash = new TreeMap<>();

  DeterminismSample(int maxCount) {
    this.maxCount = maxCount;
  }

  void addResults(List<RunResult> results) {
    for (RunResult result : results) {
      if (result.verdict() != Verdict.ERROR) {
        resultsByHash.put(Digests.combine(1, result.runId()), result);
      }
      if (resultsByHash.size() > maxCount) {
        resultsByHash.pollLastEntry();
      }
    }
  }

  /** Returns the check, or nothing if the sample is empty. */
  Optional<Check> repeatRuns(RunExecutor executor, long completedCount, int threadCount)
      throws InterruptedException {
    List<RunResult> sample =
        resultsByHash.values().stream().limit(completedCount / MIN_RUNS_PER_REPEAT + 1).toList();
    ScenarioFactory factory = executor.getScenarioFactory();
    List<Future<Long>> digests =
        Parallel.mapElements(
            sample,
            threadCount,
            result -> {
              Scenario scenario =
                  factory.createScenario(factory.getSchedule(SeedToken.parse(result.seed())));
              return WatchedTask.callWatched(
                      "the repeated run",
                      () ->
                          Simulation.runScenario(executor.getTarget(), scenario, RunListener.NONE))
                  .traceDigest();
            });
    List<String> differences = new ArrayList<>();
    for (int index = 0; index < sample.size(); index++) {
      RunResult result = sample.get(index);
      try {
        if (digests.get(index).get() != result.traceDigest()) {
          differences.add("seed " + result.seed() + " gave another trace digest");
        }
      } catch (ExecutionException exception) {
        differences.add("seed " + result.seed() + " failed with " + exception.getCause());
      }
    }
    if (!differences.isEmpty()) {
      return Optional.of(
          new Check(
              "determinism",
              Verdict.ERROR,
              differences.size()
                  + " of "
                  + Formats.formatCount(sample.size(), "repeated run")
                  + " differed: "
                  + differences.get(0)));
    }
    return sample.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Check(
                "determinism",
                Verdict.PASS,
                Formats.formatCount(sample.size(), "repeated run") + " gave the same trace"));
  }
}
