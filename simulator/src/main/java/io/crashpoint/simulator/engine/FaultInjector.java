package io.crashpoint.simulator.engine;

import io.crashpoint.disk.IoFault;
import io.crashpoint.simulator.scenario.CallAddress;
import io.crashpoint.simulator.scenario.Fault;
import io.crashpoint.simulator.scenario.FaultEffect;
import io.crashpoint.simulator.scenario.Parameter;
import io.crashpoint.simulator.scenario.Step;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides at which storage calls a fault is injected: those that a scenario addresses, and those
 * that a step counts down to.
 */
final class FaultInjector {
  /** A fault to inject, and the index of the step that armed it, or -1. */
  record Injection(FaultEffect effect, int armingStep) {}

  private static final class Countdown {
    final long nodes;
    final long phase;
    final Injection injection;
    long remainingCalls;

    Countdown(long nodes, Step step, int stepIndex) {
      this.nodes = nodes;
      phase = step.getArgument(Parameter.PHASE);
      injection = new Injection(step.getFaultEffect(), stepIndex);
      remainingCalls = step.getArgument(Parameter.AT_CALL);
    }
  }

  private final List<Fault> pendingFaults;
  private final List<Countdown> countdowns = new ArrayList<>();

  FaultInjector(List<Fault> faults) {
    pendingFaults = new ArrayList<>(faults);
  }

  /** Arms the crash {@code step} for the {@link NodeSet} {@code nodes}. */
  void armStep(long nodes, Step step, int stepIndex) {
    countdowns.add(new Countdown(nodes, step, stepIndex));
  }

  /**
   * Cancels the countdowns. Addressed faults stay, because they may name a call in the fault-free
   * end.
   */
  void disarmSteps() {
    countdowns.clear();
  }

  int getPendingFaultCount() {
    return pendingFaults.size();
  }

  /** Counts the call at {@code address}; returns the fault to inject at it, or null. */
  @Nullable Injection findInjection(CallAddress address) {
    Countdown due = advanceCountdowns(address);
    for (int index = 0; index < pendingFaults.size(); index++) {
      CallAddress expected = pendingFaults.get(index).address();
      if (expected.occurrence() == address.occurrence()
          && expected.incarnation() == address.incarnation()
          && expected.isSameSite(address)) {
        return new Injection(pendingFaults.remove(index).effect(), -1);
      }
    }
    if (due == null) {
      return null;
    }
    countdowns.remove(due);
    return due.injection;
  }

  /** Counts the call at {@code address}; returns the first countdown that is due, or null. */
  private @Nullable Countdown advanceCountdowns(CallAddress address) {
    // A crash before a read repeats the disk of the crash before the next mutation.
    if (!address.call().isMutation()) {
      return null;
    }
    Countdown due = null;
    for (Countdown countdown : countdowns) {
      IoFault error = countdown.injection.effect().kind().getIoFault();
      if (NodeSet.contains(countdown.nodes, address.node())
          && address.phase().matchesFilter(countdown.phase)
          && --countdown.remainingCalls <= 0
          && due == null
          && (error == null || error.isApplicableTo(address.call()))) {
        due = countdown;
      }
    }
    return due;
  }
}
