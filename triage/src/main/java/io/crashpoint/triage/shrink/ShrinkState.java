package io.crashpoint.triage.shrink;

import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The smallest run so far that shows a finding's symptom. An edit replaces it if it shows the
 * symptom too. An attribution costs several runs, so the cause is only checked by {@link
 * #restoreCause}.
 */
final class ShrinkState {
  private final Reproducer reproducer;

  /** The last run that is known to have the cause, and those accepted since. */
  private final List<Reproducer.Trial> history = new ArrayList<>();

  private Reproducer.Trial best;
  private long acceptedCount;

  ShrinkState(Reproducer reproducer, Reproducer.Trial original) {
    this.reproducer = reproducer;
    best = original;
    history.add(original);
  }

  /**
   * If an accepted edit has replaced the finding's cause with another, returns to a run before that
   * edit, requires the cause of all later trials, and returns true.
   */
  boolean restoreCause() {
    int validIndex = 0;
    int invalidIndex = history.size();
    for (int index = invalidIndex - 1;
        index > validIndex;
        index = (validIndex + invalidIndex) / 2) {
      if (reproducer.findCause(history.get(index)).isPresent()) {
        validIndex = index;
      } else {
        invalidIndex = index;
      }
    }
    boolean causeLost = invalidIndex < history.size();
    if (causeLost) {
      reproducer.requireCause();
    }
    Reproducer.Trial valid = history.get(validIndex);
    history.clear();
    setBest(valid);
    return causeLost;
  }

  private void setBest(Reproducer.Trial trial) {
    best = trial;
    history.add(trial);
    reproducer.setBase(trial);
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
    Schedule schedule =
        best.schedule().withFaults(faults).withReduction(getReduction().withKeptSteps(steps));
    Reproducer.Trial pinned =
        schedule.equals(best.schedule()) ? null : reproducer.reproduceFinding(schedule, List.of());
    if (pinned != null) {
      setBest(pinned);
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
    setBest(trial);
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
