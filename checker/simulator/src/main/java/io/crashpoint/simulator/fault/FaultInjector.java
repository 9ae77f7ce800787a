package io.crashpoint.simulator.fault;

import io.crashpoint.disk.IoFault;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides at which storage calls a fault is injected: those that a scenario addresses, and those
 * that a step counts down to.
 */
public final class FaultInjector {
  /** A fault to inject, and the index of the step that armed it, or -1. */
  public record Injection(FaultEffect effect, int armingStep) {}

  private record ArmedCrash(Countdown<Step.Crash> countdown, FaultEffect effect) {}

  private final List<Fault> pendingFaults;
  private final List<Fault> pendingOptionalFaults = new ArrayList<>();
  private final List<ArmedCrash> armedCrashes = new ArrayList<>();

  private final BitSet skippedSteps = new BitSet();
  private @Nullable String firstSkippedStep;

  /**
   * Those of {@code faults} that are in {@code optionalFaults} need not be reached, and yield to
   * another at the same call.
   */
  public FaultInjector(List<Fault> faults, List<Fault> optionalFaults) {
    pendingFaults = new ArrayList<>(faults);
    for (Fault fault : optionalFaults) {
      if (pendingFaults.remove(fault)) {
        pendingOptionalFaults.add(fault);
      }
    }
  }

  /** Arms the crash {@code step} for the {@link NodeSet} {@code nodes}. */
  public void armStep(long nodes, Step.Crash step, int stepIndex) {
    armedCrashes.add(
        new ArmedCrash(new Countdown<>(nodes, step, stepIndex, step.atCall()), step.getEffect()));
  }

  /**
   * Cancels the countdowns. Addressed faults stay, because they may name a call in the fault-free
   * end.
   */
  public void disarmSteps() {
    for (ArmedCrash armed : armedCrashes) {
      Countdown<Step.Crash> countdown = armed.countdown();
      recordSkippedStep(
          countdown,
          countdown.getCount() < countdown.getStep().atCall()
              ? "the count of matching storage calls before settle was only " + countdown.getCount()
              : "no storage call from at_call until settle can fail with this kind of error");
    }
    armedCrashes.clear();
  }

  /** Records that the step of {@code countdown} injected no fault. */
  public void recordSkippedStep(Countdown<?> countdown, String reason) {
    recordSkippedStep(countdown.getStep(), countdown.getStepIndex(), reason);
  }

  /** Records that {@code step} injected no fault. */
  public void recordSkippedStep(Step step, int stepIndex, String reason) {
    skippedSteps.set(stepIndex);
    if (firstSkippedStep == null && step.isFaultRequired()) {
      firstSkippedStep =
          "step " + (stepIndex + 1) + " (" + step.format() + ") injected no fault: " + reason;
    }
  }

  /** Returns the indexes of the steps that injected no fault, optional or not. */
  public BitSet getSkippedSteps() {
    return skippedSteps;
  }

  /** Returns the optional addressed faults that were not injected. */
  public List<Fault> listSkippedFaults() {
    return List.copyOf(pendingOptionalFaults);
  }

  public boolean hasSkippedStep() {
    return firstSkippedStep != null;
  }

  /** Describes the first required fault that was not injected; returns null if there is none. */
  public @Nullable String describeMissingFault() {
    if (firstSkippedStep != null || pendingFaults.isEmpty()) {
      return firstSkippedStep;
    }
    Fault fault = pendingFaults.get(0);
    CallAddress address = fault.address();
    return "the addressed fault (%s on %s, incarnation %s, %s) was not injected: %s"
        .formatted(
            ValueType.formatName(fault.effect().kind()),
            NodeSet.formatNode(address.node()),
            address.incarnation(),
            address.formatCall(),
            isApplicable(fault.effect(), address, /* needsSpace= */ true)
                ? "the run never made that storage call"
                    + (fault.effect().kind() == FaultKind.ENOSPC ? ", or it needed no space" : "")
                : "that kind of call cannot fail with this kind of error");
  }

  static boolean isApplicable(FaultEffect effect, CallAddress address, boolean needsSpace) {
    IoFault error = effect.kind().getIoFault();
    return error == null
        || (error.isApplicableTo(address.call()) && (needsSpace || error != IoFault.ENOSPC));
  }

  public int getPendingFaultCount() {
    return pendingFaults.size();
  }

  /** Counts the call at {@code address}; returns the fault to inject at it, or null. */
  public @Nullable Injection findInjection(CallAddress address, boolean needsSpace) {
    ArmedCrash due = advanceCountdowns(address, needsSpace);
    Fault addressed = removeFault(pendingFaults, address, needsSpace);
    if (addressed == null) {
      addressed = removeFault(pendingOptionalFaults, address, needsSpace);
    }
    if (addressed != null) {
      return new Injection(addressed.effect(), -1);
    }
    if (due == null) {
      return null;
    }
    armedCrashes.remove(due);
    return new Injection(due.effect(), due.countdown().getStepIndex());
  }

  private static @Nullable Fault removeFault(
      List<Fault> faults, CallAddress address, boolean needsSpace) {
    for (int index = 0; index < faults.size(); index++) {
      Fault fault = faults.get(index);
      if (fault.address().matchesCall(address)
          && isApplicable(fault.effect(), address, needsSpace)) {
        return faults.remove(index);
      }
    }
    return null;
  }

  /** Counts the call at {@code address}; returns the first armed crash that is due, or null. */
  private @Nullable ArmedCrash advanceCountdowns(CallAddress address, boolean needsSpace) {
    if (!address.isJdkIndependent()) {
      return null;
    }
    ArmedCrash due = null;
    for (ArmedCrash armed : armedCrashes) {
      // A crash before a read repeats the disk of the crash before the next mutation.
      if ((address.call().isMutation() || armed.effect().kind() == FaultKind.EIO)
          && armed.countdown().getStep().phase().matchesPhase(address.phase())
          && armed.countdown().countOccurrence(address.node())
          && due == null
          && isApplicable(armed.effect(), address, needsSpace)) {
        due = armed;
      }
    }
    return due;
  }
}
