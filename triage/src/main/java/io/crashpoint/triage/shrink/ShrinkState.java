package io.crashpoint.triage.shrink;

import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The smallest run so far that shows a finding. An edit replaces it if it shows the finding too.
 */
final class ShrinkState {
  private final Reproducer reproducer;
  private Reproducer.Trial best;
  private long acceptedCount;

  ShrinkState(Reproducer reproducer, Reproducer.Trial original) {
    this.reproducer = reproducer;
    best = original;
  }

  /**
   * Replaces the steps that count down to a storage call with addressed faults, which survive edits
   * better; drops what the run never reached.
   */
  void pinFaults() {
    List<Reduction.KeptStep> steps = new ArrayList<>();
    for (int index = 0; index < Math.min(getSteps().size(), best.lastStepIndex() + 1); index++) {
      if (!best.scenario().steps().get(index).isArmedFault()) {
        steps.add(getSteps().get(index));
      }
    }
    List<Fault> faults =
        best.faults().stream().map(fault -> new Fault(fault.address(), fault.effect())).toList();
    Reproducer.Trial pinned =
        reproducer.runSchedule(
            best.schedule().withFaults(faults).withReduction(getReduction().withKeptSteps(steps)),
            List.of());
    if (reproducer.isReproduced(pinned)) {
      best = pinned;
    }
  }

  void tryMasks(List<Mask> masks) {
    acceptTrial(
        reproducer.reproduceFinding(
            best.schedule().withFaults(List.of()).withMasks(masks), best.faults()));
  }

  boolean tryEdit(Reduction reduction, List<StepRelativeFault> faults) {
    return acceptTrial(
        reproducer.reproduceFinding(
            best.schedule().withFaults(List.of()).withReduction(reduction), faults));
  }

  boolean tryMove(List<StepRelativeFault> earlierFaults, StepRelativeFault lastFault) {
    Reproducer.Trial trial =
        reproducer.moveFault(best.schedule().withFaults(List.of()), earlierFaults, lastFault, 0);
    return trial != null && trial.faults().size() <= best.faults().size() && acceptTrial(trial);
  }

  private boolean acceptTrial(Reproducer.@Nullable Trial trial) {
    if (trial == null) {
      return false;
    }
    best = trial;
    acceptedCount++;
    if (trial.outcome().unreachedFaultCount() > 0
        || trial.lastStepIndex() + 1 < getSteps().size()) {
      pinFaults();
    }
    return true;
  }

  Reduction getReduction() {
    return Reproducer.getReduction(best.schedule());
  }

  List<Reduction.KeptStep> getSteps() {
    return getReduction().keptSteps();
  }

  List<StepRelativeFault> getFaults() {
    return best.faults();
  }

  Scenario getScenario() {
    return best.scenario();
  }

  Reproducer.Trial getBest() {
    return best;
  }

  long getAcceptedCount() {
    return acceptedCount;
  }
}
