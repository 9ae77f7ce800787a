package io.crashpoint.explorer;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.DiskState;
import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Watches a run's crash points. This base only counts them, which is all that the random strategy
 * does.
 */
class Survey implements RunListener, FaultPolicy {
  /**
   * What a survey adds to its run's result.
   *
   * @param suspect set if a probe showed a violation that the campaign does not know
   */
  record Report(
      CrashPointCounts counts,
      long[] probedKeys,
      List<CorpusCandidate> discoveries,
      @Nullable Suspect suspect,
      @Nullable RecoveryAnswer recovery) {}

  private final List<Fault> chosenFaults = new ArrayList<>();
  private int stepIndex;
  private long crashPointCount;
  private long injectedCrashCount;

  @Override
  public final void onStep(int index, long timeMicros) {
    stepIndex = index;
  }

  @Override
  public final void onCrashPoint(CrashPoint point) {
    crashPointCount++;
    // The points before the last addressed fault repeat the parent's run.
    if (point.allFaultsInjected()) {
      surveyPoint(point);
    }
  }

  @Override
  public void onFault(InjectedFault fault) {
    injectedCrashCount += fault.address() != null && fault.effect().kind().isCrash() ? 1 : 0;
  }

  @Override
  public final @Nullable FaultEffect chooseFault(CrashPoint point) {
    FaultEffect effect = point.allFaultsInjected() ? selectFault(point) : null;
    if (effect != null) {
      chosenFaults.add(new Fault(point.address(), effect));
    }
    return effect;
  }

  void surveyPoint(CrashPoint point) {}

  /** Returns a fault to inject at {@code point}, or null. */
  @Nullable FaultEffect selectFault(CrashPoint point) {
    return null;
  }

  final Candidate captureCandidate(CrashPoint point) {
    return Candidate.capture(point, stepIndex, chosenFaults.size());
  }

  /** Returns the faults that this survey has injected, in order. */
  final List<Fault> getChosenFaults() {
    return chosenFaults;
  }

  /** Does the work that would disturb a run in progress, such as probes. */
  Report finishSurvey() {
    return new Report(CrashPointCounts.ZERO, new long[0], List.of(), null, null);
  }

  /**
   * Returns the crashes worth trying on {@code state}: a power loss for each class of loss, and a
   * process kill.
   */
  static List<FaultEffect> listCrashes(DiskState state, DiskModel model) {
    List<FaultEffect> effects = new ArrayList<>();
    if (model != DiskModel.PROCESS) {
      state
          .listLosses(model)
          .forEach(loss -> effects.add(FaultEffect.create(FaultKind.POWER_LOSS, loss)));
    }
    effects.add(FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL));
    return effects;
  }

  final int getStepIndex() {
    return stepIndex;
  }

  final long getCrashPointCount() {
    return crashPointCount;
  }

  final long getInjectedCrashCount() {
    return injectedCrashCount;
  }
}
