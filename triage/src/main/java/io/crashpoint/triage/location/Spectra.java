package io.crashpoint.triage.location;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.FindingId;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares the code that precedes a cause in failing runs with the code that precedes events of
 * passing runs. A cause has three anchors: its violation, its first stack and its latest stack.
 */
final class Spectra {
  private static final int ANCHOR_COUNT = 3;
  private static final int REPLAYS_PER_RUN = 3;
  private static final int MAX_FAILING_RUN_COUNT = 20;

  /** The events that each list of scenarios may execute. */
  private static final long EVENT_BUDGET = 120_000;

  /** A library with its own threads is charged by its work, of which an event takes about 35. */
  private static final int THREADED_WORK_PER_EVENT = 4;

  /** A prime, so that the samples do not follow the period of the heartbeats. */
  private static final int SAMPLE_INTERVAL = 199;

  /** So many events before any violation do not count as ordinary. */
  private static final int FAILURE_EVENT_COUNT = 300;

  private static final class Ages {
    final AgeDistribution node = new AgeDistribution();
    final AgeDistribution cluster = new AgeDistribution();

    void addSample(RunSpectrum.Sample sample) {
      node.addAges(sample.nodeAges());
      cluster.addAges(sample.clusterAges());
    }

    double computeSurprise(int outcomeIndex, Ages reference) {
      return (node.computeSurprise(outcomeIndex, reference.node)
              + cluster.computeSurprise(outcomeIndex, reference.cluster))
          / 2;
    }
  }

  /** {@code similar} holds the events of passing runs that have one of {@code eventKinds}. */
  private record Anchor(Ages failing, Ages similar, Set<String> eventKinds) {}

  /** A sample that counts only if no violation follows within {@link #FAILURE_EVENT_COUNT}. */
  private record PendingSample(long eventIndex, RunSpectrum.Sample sample, Ages destination) {}

  private final LoadedTarget target;
  private final String findingId;
  private final Set<String> symptomIds;
  private final List<Anchor> anchors =
      Stream.generate(() -> new Anchor(new Ages(), new Ages(), new HashSet<>()))
          .limit(ANCHOR_COUNT)
          .toList();
  private final Ages anyEvents = new Ages();
  private final AgeDistribution ordinaryRunEnds = new AgeDistribution();
  private int failingRunCount;

  Spectra(LoadedTarget target, String findingId, Set<String> symptomIds) {
    this.target = target;
    this.symptomIds = symptomIds;
    this.findingId = findingId;
  }

  /** Failing runs must come first, because they select the events that passing runs sample. */
  void addRuns(List<Scenario> scenarios, boolean areOrdinary) {
    long cost = 0;
    for (int index = 0; index < scenarios.size() && cost < EVENT_BUDGET; index++) {
      try {
        cost += addRun(scenarios.get(index), areOrdinary);
      } catch (IllegalStateException | IllegalArgumentException exception) {
        // An edited scenario that cannot run must not cost the finding.
      }
    }
  }

  /** Returns the cost of the run, in events. */
  private long addRun(Scenario scenario, boolean isOrdinary) {
    boolean threaded = target.getThreadMode() == ThreadMode.SIMULATED;
    // Whether any other run is sampled depends on its outcome or its cost.
    boolean sampledAtOnce = isOrdinary && !threaded;
    RunOutcome outcome =
        sampledAtOnce
            ? samplePassingEvents(scenario, true)
            : Simulation.runScenario(target, scenario, RunListener.NONE);
    long eventCount = outcome.statistics().getEventCount();
    long cost = threaded ? outcome.statistics().getWork() / THREADED_WORK_PER_EVENT : eventCount;
    if (threaded && cost > EVENT_BUDGET && failingRunCount > 0) {
      return cost / REPLAYS_PER_RUN;
    }
    if (!sampledAtOnce && (isOrdinary || outcome.violation() == null)) {
      samplePassingEvents(scenario, isOrdinary);
    }
    if (failingRunCount < MAX_FAILING_RUN_COUNT
        && symptomIds.contains(FindingId.compute(outcome))) {
      Attributor.findCause(target, scenario, outcome, findingId)
          .ifPresent(cause -> sampleAnchors(scenario, cause, eventCount - 1));
    }
    return cost;
  }

  private RunOutcome samplePassingEvents(Scenario scenario, boolean withEnd) {
    Map<String, Integer> countsByKind = new HashMap<>();
    Queue<PendingSample> pending = new ArrayDeque<>();
    RunSpectrum spectrum =
        new RunSpectrum(
            (eventIndex, kind, sample) -> {
              addSamplesBefore(eventIndex - FAILURE_EVENT_COUNT, pending);
              if ((eventIndex + 1) % SAMPLE_INTERVAL == 0) {
                pending.add(new PendingSample(eventIndex, sample.get(), anyEvents));
              }
              // Two occurrences of a kind are sampled for each power of two.
              int count = countsByKind.merge(kind, 1, Integer::sum);
              if (count % Math.max(1, Integer.highestOneBit(count) / 2) == 0) {
                for (Anchor anchor : anchors) {
                  if (anchor.eventKinds().contains(kind)) {
                    pending.add(new PendingSample(eventIndex, sample.get(), anchor.similar()));
                  }
                }
              }
            });
    RunOutcome outcome = spectrum.runScenario(target.getInstrumentedCopy(), scenario);
    boolean passed = outcome.violation() == null;
    addSamplesBefore(
        outcome.statistics().getEventCount() - (passed ? 0 : FAILURE_EVENT_COUNT), pending);
    if (withEnd && passed) {
      ordinaryRunEnds.addAges(spectrum.computeClusterAges());
    }
    return outcome;
  }

  private static void addSamplesBefore(long eventIndex, Queue<PendingSample> pending) {
    while (!pending.isEmpty() && pending.element().eventIndex() < eventIndex) {
      PendingSample oldest = pending.remove();
      oldest.destination().addSample(oldest.sample());
    }
  }

  private void sampleAnchors(Scenario scenario, Cause cause, long lastIndex) {
    failingRunCount++;
    List<Long> stackIndexes =
        cause.stacks().stream()
            .filter(stack -> stack.kind() != Cause.StackKind.DETECTION)
            .map(Cause.Stack::eventIndex)
            .toList();
    List<Long> indexes =
        stackIndexes.isEmpty()
            ? List.of(lastIndex, lastIndex, lastIndex)
            : List.of(lastIndex, stackIndexes.get(0), Collections.max(stackIndexes));
    new RunSpectrum(
            (eventIndex, kind, sample) -> {
              for (int anchor = 0; anchor < ANCHOR_COUNT; anchor++) {
                if (eventIndex == indexes.get(anchor)) {
                  anchors.get(anchor).failing().addSample(sample.get());
                  anchors.get(anchor).eventKinds().add(kind);
                }
              }
            })
        .runScenario(target.getInstrumentedCopy(), scenario);
  }

  /** Returns how unusually recent the outcome is at the anchors, from 0 to 1. */
  double computeMeanSurprise(int outcomeIndex) {
    return anchors.stream()
            .mapToDouble(
                anchor ->
                    anchor.failing().computeSurprise(outcomeIndex, anyEvents)
                        + anchor.failing().computeSurprise(outcomeIndex, anchor.similar()))
            .sum()
        / (2 * ANCHOR_COUNT);
  }

  /** Returns the same for the violating node alone, against passing events of the same kind. */
  double computeViolationSurprise(int outcomeIndex) {
    Anchor violation = anchors.get(0);
    return violation.failing().node.computeSurprise(outcomeIndex, violation.similar().node);
  }

  /** Returns 1 if every failing run executes the outcome, and no ordinary run does. */
  double computeRarity(int outcomeIndex) {
    double share = computeFailingShare(outcomeIndex);
    return share * share * (1 - ordinaryRunEnds.computeShare(outcomeIndex));
  }

  double computeFailingShare(int outcomeIndex) {
    return anchors.get(0).failing().cluster.computeShare(outcomeIndex);
  }
}
