package io.crashpoint.explorer.strategy;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.RecoveryAnswer;
import io.crashpoint.explorer.probe.CapturedCrashPoint;
import io.crashpoint.explorer.probe.UnconfirmedViolation;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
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
public class SearchStrategy implements RunListener, FaultPolicy {
  /**
   * What a survey adds to its run's result.
   *
   * @param suspect set if a probe showed a violation that the campaign does not know
   */
  public record Report(
      CrashPointCounts counts,
      long[] probedKeys,
      List<CorpusCandidate> discoveries,
      @Nullable UnconfirmedViolation suspect,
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

  public void surveyPoint(CrashPoint point) {}

  /** Returns a fault to inject at {@code point}, or null. */
  public @Nullable FaultEffect selectFault(CrashPoint point) {
    return null;
  }

  public final CapturedCrashPoint captureCandidate(CrashPoint point) {
    return CapturedCrashPoint.capture(point, stepIndex, chosenFaults.size());
  }

  /** Returns the faults that this survey has injected, in order. */
  public final List<Fault> getChosenFaults() {
    return chosenFaults;
  }

  /** Does the work that would disturb a run in progress, such as probes. */
  public Report finishSurvey() {
    return new Report(CrashPointCounts.ZERO, new long[0], List.of(), null, null);
  }

  public final int getStepIndex() {
    return stepIndex;
  }

  public final long getCrashPointCount() {
    return crashPointCount;
  }

  public final long getInjectedCrashCount() {
    return injectedCrashCount;
  }
}
