package io.crashpoint.simulator.cluster;

import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.fault.Countdown;
import io.crashpoint.simulator.fault.FaultInjector;
import io.crashpoint.target.StateMachineCall;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.List;

/** Counts the calls of the nodes' state machines, and decides which of them throw. */
public final class StateMachineFaults {
  private final FaultInjector injector;
  private final List<Countdown<Step.FailStateMachine>> countdowns = new ArrayList<>();

  StateMachineFaults(FaultInjector injector) {
    this.injector = injector;
  }

  public void armStep(int node, Step.FailStateMachine step, int stepIndex) {
    countdowns.add(new Countdown<>(NodeSet.createSingleton(node), step, stepIndex, step.atCall()));
  }

  /** Counts {@code call}, and returns whether it must throw. */
  boolean isFailureDue(int node, StateMachineCall call) {
    return !countdowns.isEmpty()
        && countdowns.removeIf(
            countdown -> countdown.getStep().isCounted(call) && countdown.countOccurrence(node));
  }

  /** Cancels the failures that are not due yet. */
  void disarmSteps() {
    for (Countdown<?> countdown : countdowns) {
      injector.recordSkippedStep(
          countdown, "the count of matching calls before settle was only " + countdown.getCount());
    }
    countdowns.clear();
  }
}
