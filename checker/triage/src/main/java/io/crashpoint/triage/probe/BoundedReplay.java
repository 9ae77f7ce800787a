package io.crashpoint.triage.probe;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.Optional;

/**
 * Runs a variant of a violating run. A variant that avoids the violation may go on to a stall or a
 * busy loop, which costs far more than the original and says nothing about it.
 */
public final class BoundedReplay implements RunListener {
  private static final int MAX_EVENT_FACTOR = 2;
  private static final long EXTRA_EVENT_COUNT = 2_000;

  private long remainingEventCount;

  private BoundedReplay(long maxEventCount) {
    remainingEventCount = maxEventCount;
  }

  /**
   * Returns the event limit for variants of a run that violated after {@code eventCount} events.
   */
  public static long computeEventLimit(long eventCount) {
    return MAX_EVENT_FACTOR * eventCount + EXTRA_EVENT_COUNT;
  }

  /**
   * Returns the outcome of {@code scenario}, unless it exceeds {@code maxEventCount} events or the
   * heap.
   */
  public static Optional<RunOutcome> runScenario(
      LoadedTarget target, Scenario scenario, long maxEventCount) {
    try {
      return Optional.of(
          Simulation.runScenario(target, scenario, new BoundedReplay(maxEventCount)));
    } catch (EventLimitException | OutOfMemoryError exception) {
      return Optional.empty();
    }
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    if (remainingEventCount-- == 0) {
      throw new EventLimitException();
    }
  }
}
