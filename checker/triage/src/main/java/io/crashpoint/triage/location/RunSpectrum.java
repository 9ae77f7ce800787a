package io.crashpoint.triage.location;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxedProcess;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows one run of a fully instrumented build, and measures how long ago each outcome of each
 * site was executed. An {@link OutcomeIndex} numbers the outcomes.
 */
final class RunSpectrum implements RunListener {
  /** The age class of an outcome that was not executed. */
  static final int NEVER = 20;

  private static final int EXECUTIONS_PER_EVENT = 1_000;

  /**
   * The age class of each outcome at one event: the bit length of the event count since its last
   * execution. Outcomes beyond an array's end were not executed.
   *
   * @param eventKind such as "rename of hard-state.tmp"
   * @param nodeAges counts only the executions and events of the event's node
   */
  record Sample(String eventKind, byte[] nodeAges, byte[] clusterAges) {}

  /** Is told of each event, and may sample it. */
  interface Sampler {
    /** {@code probeCost} is the run's {@link #getProbeCost} so far. */
    void onEvent(long eventIndex, String eventKind, long probeCost, Supplier<Sample> sample);
  }

  private static final class Clock {
    int eventCount = 1;
    int[] lastEventCounts = new int[0];

    void addExecution(int outcomeIndex) {
      if (outcomeIndex >= lastEventCounts.length) {
        lastEventCounts = Arrays.copyOf(lastEventCounts, outcomeIndex + outcomeIndex / 4 + 1);
      }
      lastEventCounts[outcomeIndex] = eventCount;
    }

    byte[] computeAges() {
      byte[] ages = new byte[lastEventCounts.length];
      for (int index = 0; index < ages.length; index++) {
        int bitCount =
            Integer.SIZE - Integer.numberOfLeadingZeros(eventCount - lastEventCounts[index]);
        ages[index] = (byte) (lastEventCounts[index] == 0 ? NEVER : Math.min(NEVER - 1, bitCount));
      }
      return ages;
    }
  }

  private final OutcomeIndex outcomes;
  private final Sampler sampler;
  private final Clock clusterClock = new Clock();
  private final Clock[] nodeClocks = new Clock[Long.SIZE];
  private final Sandbox sandbox = Sandbox.getCurrent();
  private @Nullable CallAddress lastCall;
  private long executionCount;

  RunSpectrum(OutcomeIndex outcomes, Sampler sampler) {
    this.outcomes = outcomes;
    this.sampler = sampler;
    Arrays.setAll(nodeClocks, node -> new Clock());
  }

  RunOutcome runScenario(LoadedTarget target, Scenario scenario) {
    CoverageRecorder.getCurrent().recordEveryHit(this::addExecution);
    try {
      return Simulation.runScenario(target, scenario, this);
    } finally {
      CoverageRecorder.getCurrent().restartRecording(null);
    }
  }

  /** Returns {@link Sample#clusterAges} as of now. */
  byte[] computeClusterAges() {
    return clusterClock.computeAges();
  }

  /**
   * Returns the cost of the executed probes, in events. A loop over a large value records no event.
   */
  long getProbeCost() {
    return executionCount / EXECUTIONS_PER_EVENT;
  }

  private void addExecution(int siteIndex, int outcome) {
    executionCount++;
    SandboxedProcess environment = sandbox.getEnvironment();
    int outcomeIndex = outcomes.findIndex(siteIndex, outcome);
    if (environment != null && outcomeIndex >= 0) {
      clusterClock.addExecution(outcomeIndex);
      nodeClocks[environment.getNodeId()].addExecution(outcomeIndex);
    }
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    lastCall = point.address();
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    Clock clock = nodeClocks[node];
    String kind = getKind(event);
    sampler.onEvent(
        clusterClock.eventCount - 1L,
        kind,
        getProbeCost(),
        () -> new Sample(kind, clock.computeAges(), clusterClock.computeAges()));
    clock.eventCount++;
    clusterClock.eventCount++;
  }

  private String getKind(Event event) {
    if (event instanceof Event.StorageCalled called && lastCall != null) {
      return called.call() + " of " + lastCall.role();
    }
    return event instanceof Event.MessageSent sent
        ? sent.message().kind().name()
        : event.getClass().getSimpleName();
  }
}
