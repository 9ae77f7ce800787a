package io.crashpoint.explorer.shrink;

import io.crashpoint.explorer.probe.CapturedCrashPoint;
import io.crashpoint.explorer.probe.CrashContext;
import io.crashpoint.scenario.generation.Reduction;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Injects anchored faults into one run of a reduced scenario, and anchors each fault that the run
 * has.
 */
final class StepRelativeRun implements RunListener, FaultPolicy {
  private static final class PendingFault {
    final StepRelativeFault anchor;
    int callCount;

    PendingFault(StepRelativeFault anchor) {
      this.anchor = anchor;
    }
  }

  private final List<Reduction.KeptStep> steps;
  private final @Nullable StepRelativeFault movedFault;
  private final List<PendingFault> pendingFaults = new ArrayList<>();
  private final Map<Long, Integer> stepCallCounts = new HashMap<>();
  private final int[] callsSinceFault = new int[NodeSet.MAX_NODE_COUNT];
  private final List<Fault> chosenFaults = new ArrayList<>();
  private final List<StepRelativeFault> anchoredFaults = new ArrayList<>();
  private final List<FaultEffect> injectedEffects = new ArrayList<>();
  private final List<CapturedCrashPoint> siteCandidates = new ArrayList<>();
  private final List<CapturedCrashPoint> candidatesAfterFaults = new ArrayList<>();
  private int stepIndex;
  private long currentSite;
  private int currentCallCount;

  /** Captures the points to which {@code movedFault} might move, unless it is null. */
  StepRelativeRun(
      Reduction reduction, List<StepRelativeFault> faults, @Nullable StepRelativeFault movedFault) {
    steps = reduction.keptSteps();
    this.movedFault = movedFault;
    faults.forEach(fault -> pendingFaults.add(new PendingFault(fault)));
  }

  @Override
  public void onStep(int index, long timeMicros) {
    stepIndex = index;
    stepCallCounts.clear();
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    CallAddress address = point.address();
    currentSite = Digests.combine(CrashContext.hashCall(address), point.previousCallHash());
    currentCallCount = stepCallCounts.merge(currentSite + address.node(), 1, Integer::sum);
    if (movedFault == null) {
      return;
    }
    if (currentSite == movedFault.site()) {
      siteCandidates.add(CapturedCrashPoint.capture(point, stepIndex, chosenFaults.size()));
    }
    if (address.call().isMutation()
        && address.phase() != Phase.RECOVERY
        && callsSinceFault[address.node()] > 0) {
      int callCount = callsSinceFault[address.node()]++;
      if (callCount == 1 || callCount == 4 || callCount == 16) {
        candidatesAfterFaults.add(
            CapturedCrashPoint.capture(point, stepIndex, chosenFaults.size()));
      }
    }
  }

  @Override
  public @Nullable FaultEffect chooseFault(CrashPoint point) {
    CallAddress address = point.address();
    PendingFault due = null;
    boolean firstOfNode = true;
    for (PendingFault pending : pendingFaults) {
      StepRelativeFault anchor = pending.anchor;
      if (anchor.node() == address.node()
          && anchor.site() == currentSite
          && anchor.step() <= getOriginalStep()) {
        // A step may hold many recoveries, so a fault in one follows the node's previous fault.
        boolean reached =
            address.phase() == Phase.RECOVERY
                ? firstOfNode && address.occurrence() == anchor.address().occurrence()
                : ++pending.callCount >= anchor.callCount();
        due = reached && due == null ? pending : due;
      }
      firstOfNode &= anchor.node() != address.node();
    }
    if (due == null) {
      return null;
    }
    pendingFaults.remove(due);
    chosenFaults.add(new Fault(address, due.anchor.effect()));
    return due.anchor.effect();
  }

  @Override
  public void onFault(InjectedFault fault) {
    injectedEffects.add(fault.effect());
    callsSinceFault[fault.node()] = 1;
    CallAddress address = fault.address();
    if (address != null) {
      anchoredFaults.add(
          new StepRelativeFault(
              fault.node(),
              currentSite,
              getOriginalStep(),
              currentCallCount,
              address,
              fault.effect()));
    }
  }

  /** The last step, which ends all faults, is never part of a reduction. */
  private int getOriginalStep() {
    return stepIndex < steps.size() ? steps.get(stepIndex).index() : Integer.MAX_VALUE;
  }

  int getStepIndex() {
    return stepIndex;
  }

  /** Returns the addresses at which the given faults were injected. */
  List<Fault> getChosenFaults() {
    return chosenFaults;
  }

  /** Returns every fault that was injected at a storage call. */
  List<StepRelativeFault> getAnchoredFaults() {
    return anchoredFaults;
  }

  /** Returns one effect for each crash of a node and each I/O error. */
  List<FaultEffect> getInjectedEffects() {
    return injectedEffects;
  }

  /** Returns the points at the site of the moved fault, on any node. */
  List<CapturedCrashPoint> getSiteCandidates() {
    return siteCandidates;
  }

  /** Returns a few points soon after each fault, where the window of a bug often opens. */
  List<CapturedCrashPoint> getCandidatesAfterFaults() {
    return candidatesAfterFaults;
  }

  /** Frees the candidates' disks, which keep the run's snapshots in memory. */
  void releaseCandidates() {
    siteCandidates.clear();
    candidatesAfterFaults.clear();
  }
}
