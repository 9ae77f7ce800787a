package io.crashpoint.simulator.cluster;

import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.fault.FaultInjector;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;

/** Counts the calls of the nodes' state machines, and decides which of them throw. */
public final class StateMachineFaults {
  private static final class Countdown {
    final int node;
    final Step.FailStateMachine step;
    final int stepIndex;
    long callCount;

    Countdown(int node, Step.FailStateMachine step, int stepIndex) {
      this.node = node;
      this.step = step;
      this.stepIndex = stepIndex;
    }
  }

  private final FaultInjector injector;
  private final List<Countdown> countdowns = new ArrayList<>();

  StateMachineFaults(FaultInjector injector) {
    this.injector = injector;
  }

  public void armStep(int node, Step.FailStateMachine step, int stepIndex) {
    countdowns.add(new Countdown(node, step, stepIndex));
  }

  /** Counts the call that {@code event} announces, if any, and returns whether it must throw. */
  boolean isFailureDue(int node, Event event) {
    if (countdowns.isEmpty()) {
      return false;
    }
    boolean snapshot =
        event instanceof Event.SnapshotCaptured || event instanceof Event.SnapshotRestored;
    return countdowns.removeIf(
        countdown ->
            countdown.node == node
                && (countdown.step.snapshots() ? snapshot : event instanceof Event.Applied)
                && ++countdown.callCount >= countdown.step.atCall());
  }

  /** Cancels the failures that are not due yet. */
  void disarmSteps() {
    for (Countdown countdown : countdowns) {
      injector.recordSkippedStep(
          countdown.step,
          countdown.stepIndex,
          "the count of matching calls before settle was only " + countdown.callCount);
    }
    countdowns.clear();
  }
}
