package io.crashpoint.triage.shrink;

import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.triage.location.EventLimitException;
import io.crashpoint.triage.probe.CaptureBudget;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.CrashContext;
import io.crashpoint.triage.probe.ReadTracker;
import io.crashpoint.triage.probe.RecordingFaultPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Injects step-relative faults into one run of a reduced scenario, and gives each fault of the run
 * in that form.
 */
final class StepRelativeRun implements RunListener {
  private static final class PendingFault {
    final StepRelativeFault fault;
    int callCount;

    PendingFault(StepRelativeFault fault) {
      this.fault = fault;
    }
  }

  private final List<Reduction.KeptStep> steps;
  private final @Nullable StepRelativeFault movedFault;
  private final List<PendingFault> pendingFaults = new ArrayList<>();
  private final Map<Long, Integer> stepCallCounts = new HashMap<>();
  private final int[] callsSinceFault = new int[NodeSet.MAX_NODE_COUNT];
  private final RecordingFaultPolicy faultPolicy = new RecordingFaultPolicy(this::chooseFault);
  private final List<StepRelativeFault> injectedFaults = new ArrayList<>();
  private final List<FaultEffect> injectedEffects = new ArrayList<>();
  private final List<CapturedCrashPoint> sitePoints = new ArrayList<>();
  private final List<CapturedCrashPoint> pointsAfterFaults = new ArrayList<>();
  private final CaptureBudget captureBudget = new CaptureBudget();
  private int stepIndex;
  private long remainingEventCount;
  private final ReadTracker reads = new ReadTracker();
  private long currentSite;
  private int currentCallCount;

  /** Captures the points to which {@code movedFault} might move, unless it is null. */
  StepRelativeRun(
      Reduction reduction,
      List<StepRelativeFault> faults,
      @Nullable StepRelativeFault movedFault,
      long maxEventCount) {
    remainingEventCount = maxEventCount;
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
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    if (remainingEventCount-- == 0) {
      throw new EventLimitException();
    }
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    CallAddress address = point.address();
    reads.recordCall(address);
    currentSite = Digests.combine(CrashContext.hashCall(address), point.previousCallHash());
    currentCallCount = stepCallCounts.merge(currentSite + address.node(), 1, Integer::sum);
    if (movedFault == null) {
      return;
    }
    captureBudget.countCall(point);
    if (currentSite == movedFault.site()
        && reads.isLatestCallStable()
        && captureBudget.reserveCapture(point)) {
      sitePoints.add(CapturedCrashPoint.capturePoint(point, faultPolicy.getPosition(stepIndex)));
    }
    if (address.call().isMutation()
        && address.phase() != Phase.RECOVERY
        && callsSinceFault[address.node()] > 0) {
      int callCount = callsSinceFault[address.node()]++;
      if ((callCount == 1 || callCount == 4 || callCount == 16)
          && captureBudget.reserveCapture(point)) {
        pointsAfterFaults.add(
            CapturedCrashPoint.capturePoint(point, faultPolicy.getPosition(stepIndex)));
      }
    }
  }

  private @Nullable FaultEffect chooseFault(CrashPoint point) {
    CallAddress address = point.address();
    if (!reads.isLatestCallStable()) {
      return null;
    }
    PendingFault due = null;
    boolean firstOfNode = true;
    for (PendingFault pending : pendingFaults) {
      StepRelativeFault fault = pending.fault;
      if (fault.node() == address.node()
          && fault.site() == currentSite
          && fault.step() <= getOriginalStep()) {
        // A step may hold many recoveries, so a fault in one follows the node's previous fault.
        boolean reached =
            address.phase() == Phase.RECOVERY
                ? firstOfNode && address.occurrence() == fault.address().occurrence()
                : ++pending.callCount >= fault.callCount();
        due = reached && due == null && point.canInject(fault.effect()) ? pending : due;
      }
      firstOfNode &= fault.node() != address.node();
    }
    if (due == null) {
      return null;
    }
    pendingFaults.remove(due);
    return due.fault.effect();
  }

  @Override
  public void onFault(InjectedFault fault) {
    injectedEffects.add(fault.effect());
    callsSinceFault[fault.node()] = 1;
    CallAddress address = fault.address();
    if (address != null) {
      injectedFaults.add(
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

  /** Returns whether the run never reached {@code fault}. */
  boolean isPending(StepRelativeFault fault) {
    return pendingFaults.stream().anyMatch(pending -> pending.fault.equals(fault));
  }

  int getStepIndex() {
    return stepIndex;
  }

  /** Returns the policy that injects the given faults, and records their addresses. */
  RecordingFaultPolicy getFaultPolicy() {
    return faultPolicy;
  }

  /** Returns every fault that was injected at a storage call. */
  List<StepRelativeFault> getInjectedFaults() {
    return injectedFaults;
  }

  /** Returns one effect for each crash of a node and each I/O error. */
  List<FaultEffect> getInjectedEffects() {
    return injectedEffects;
  }

  /** Returns the points at the site of the moved fault, on any node. */
  List<CapturedCrashPoint> getSitePoints() {
    return sitePoints;
  }

  /** Returns a few points soon after each fault, where a crash often shows the finding. */
  List<CapturedCrashPoint> getPointsAfterFaults() {
    return pointsAfterFaults;
  }

  /** Releases the captured disks, which keep the run's snapshots in memory. */
  void releasePoints() {
    sitePoints.clear();
    pointsAfterFaults.clear();
  }
}
