package io.crashpoint.campaign.explain;

import io.crashpoint.disk.device.PagePool;
import io.crashpoint.report.Formats;
import io.crashpoint.report.explain.ChanceCurve;
import io.crashpoint.report.explain.FailureRate;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.finding.FindingId;
import io.crashpoint.triage.probe.BoundedReplay;
import io.crashpoint.triage.probe.EventLimitException;
import io.crashpoint.triage.shrink.FailingRun;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Repeats a run up to an event, and continues it with new random draws. It starts with evenly
 * spaced events, and bisects where the failure rate rises. A continuation cannot be replayed for
 * its cause, so it fails if it has the same symptom.
 */
final class ContinuationExperiment {
  private static final int INITIAL_INTERVAL_COUNT = 8;
  private static final int MAX_POINT_COUNT = 40;
  private static final int MIN_RUN_COUNT = 5;
  private static final int MAX_RUN_COUNT = 60;

  private final LoadedTarget target;
  private final FailingRun run;
  private final SortedMap<Long, Integer> startedCounts = new TreeMap<>();
  private final SortedMap<Long, FailureRate> rates = new TreeMap<>();
  private final RandomStream random = new RandomStream(0, "continuations", 0);

  ContinuationExperiment(LoadedTarget target, FailingRun run) {
    this.target = target;
    this.run = run;
    for (int index = 0; index <= INITIAL_INTERVAL_COUNT; index++) {
      startedCounts.put((run.getSymptomEventCount() - 1) * index / INITIAL_INTERVAL_COUNT, 0);
    }
  }

  synchronized boolean isComplete() {
    return rates.size() == startedCounts.size()
        && rates.values().stream().allMatch(rate -> rate.runCount() >= MAX_RUN_COUNT);
  }

  synchronized ChanceCurve getCurve() {
    return new ChanceCurve(
        rates.entrySet().stream()
            .map(entry -> new ChanceCurve.Point(entry.getKey(), entry.getValue()))
            .toList());
  }

  synchronized String formatStatus() {
    return "continuing the run from " + Formats.formatCount(startedCounts.size(), "event");
  }

  void runTrial() {
    long eventNumber;
    long salt;
    synchronized (this) {
      addPoints();
      eventNumber =
          Collections.min(startedCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
      startedCounts.merge(eventNumber, 1, Integer::sum);
      salt = random.nextLong() | 1;
    }
    boolean failed = runContinuation(eventNumber, salt);
    synchronized (this) {
      rates.put(eventNumber, rates.getOrDefault(eventNumber, FailureRate.EMPTY).addRun(failed));
    }
  }

  /** Bisects each rise, once every point has some runs. */
  private void addPoints() {
    if (Collections.min(startedCounts.values()) < MIN_RUN_COUNT) {
      return;
    }
    getCurve().listRises().stream()
        .filter(
            rise ->
                startedCounts.subMap(rise.from().eventNumber(), rise.to().eventNumber()).size()
                    == 1)
        .limit(Math.max(0, MAX_POINT_COUNT - startedCounts.size()))
        .toList()
        .forEach(
            rise -> startedCounts.putIfAbsent(rise.from().eventNumber() + rise.getWidth() / 2, 0));
  }

  private boolean runContinuation(long eventNumber, long salt) {
    RunContext context = RunContext.create(target, run.getScenario(), new PagePool(0));
    long maxEventCount =
        BoundedReplay.computeEventLimit(run.getOutcome().statistics().getEventCount());
    RunListener listener =
        new RunListener() {
          private long eventCount;

          @Override
          public void onEvent(
              long timeMicros, int node, int incarnation, long sequence, Event event) {
            // The first draws follow the first event.
            if (++eventCount == Math.max(1, eventNumber)) {
              context.startedSteps().reseedDraws(salt);
            } else if (eventCount > maxEventCount) {
              throw new EventLimitException();
            }
          }
        };
    try {
      return FindingId.compute(
              Simulation.runScenario(context, listener, FaultPolicy.NONE, /* keepGoing= */ false))
          .equals(FindingId.compute(run.getOutcome()));
    } catch (EventLimitException exception) {
      return false;
    }
  }
}
