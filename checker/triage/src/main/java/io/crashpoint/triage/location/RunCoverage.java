package io.crashpoint.triage.location;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.finding.CodeLocation;
import io.crashpoint.triage.probe.EventLimitException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The branches that one run of the instrumented build takes. */
final class RunCoverage implements RunListener {
  /** One outcome of the branch or the method entry {@code siteIndex}. */
  record Branch(int siteIndex, int outcome) {
    CodeLocation findLocation(LoadedTarget target) {
      return CodeLocation.convertSite(
          target.getInstrumentedCopy().getCoverage().getSite(siteIndex));
    }
  }

  private final Map<Branch, Long> firstEventNumbers = new LinkedHashMap<>();
  private final long maxEventCount;
  private long eventCount;
  private boolean passed;

  private RunCoverage(long maxEventCount) {
    this.maxEventCount = maxEventCount;
  }

  /** Runs {@code scenario} for at most {@code maxEventCount} events. */
  static RunCoverage recordRun(LoadedTarget target, Scenario scenario, long maxEventCount) {
    RunCoverage coverage = new RunCoverage(maxEventCount);
    LoadedTarget instrumented = target.getInstrumentedCopy();
    CoverageRecorder.getCurrent().recordEveryHit(coverage::addBranch);
    try {
      coverage.passed =
          Simulation.runScenario(instrumented, scenario, coverage).violation() == null;
    } catch (EventLimitException exception) {
      coverage.passed = false;
    } finally {
      CoverageRecorder.getCurrent().restartRecording(null);
    }
    return coverage;
  }

  private void addBranch(int siteIndex, int outcome) {
    if (eventCount < maxEventCount) {
      firstEventNumbers.putIfAbsent(new Branch(siteIndex, outcome), eventCount);
    }
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    if (++eventCount > maxEventCount) {
      throw new EventLimitException();
    }
  }

  /** Returns whether the run ended within its limit, and without a violation. */
  boolean hasPassed() {
    return passed;
  }

  /** Returns the last event before the first execution of each branch, in that order. */
  Map<Branch, Long> getFirstEventNumbers() {
    return firstEventNumbers;
  }

  Set<Branch> getBranches() {
    return firstEventNumbers.keySet();
  }
}
