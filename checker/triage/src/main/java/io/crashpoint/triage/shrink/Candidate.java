package io.crashpoint.triage.shrink;

import io.crashpoint.model.Rule;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * An editable copy of a {@link Trial}, without the steps that it never reached. Steps that count
 * down to a storage call are replaced with step-relative faults, which survive edits better.
 */
final class Candidate {
  /** The {@link Reduction.KeptStep#level} by step index. */
  final SortedMap<Integer, Integer> stepLevels = new TreeMap<>();

  /** By the index in {@link Trial#faults}. */
  final SortedMap<Integer, StepRelativeFault> faults = new TreeMap<>();

  final List<Mask> masks;
  final Set<Setting<?>> simplifiedSettings;
  final Set<Integer> simplifiedLibrary;
  Set<Integer> keptSwitches;

  private final Schedule base;

  Candidate(Trial trial) {
    base = trial.schedule();

    Reduction reduction = trial.getReduction();
    masks = new ArrayList<>(base.masks());
    simplifiedSettings = new HashSet<>(reduction.simplifiedSettings());
    simplifiedLibrary = new HashSet<>(reduction.simplifiedLibrary());
    keptSwitches = reduction.keptSwitches();
    List<Step> steps = trial.scenario().steps();
    // The faults of a leaking cycle stay steps, because each repetition would need its own
    // addresses.
    boolean keepsArmedSteps =
        trial.getViolation().rule() == Rule.RESOURCE_LEAK
            && steps.get(trial.lastStepIndex()) instanceof Step.RepeatCycle;
    for (int index = 0;
        index < Math.min(reduction.keptSteps().size(), trial.lastStepIndex() + 1);
        index++) {
      if (keepsArmedSteps || !steps.get(index).isArmedFault()) {
        Reduction.KeptStep step = reduction.keptSteps().get(index);
        stepLevels.put(step.index(), step.level());
      }
    }
    if (!keepsArmedSteps) {
      trial.faults().forEach(fault -> faults.put(faults.size(), fault));
    }
  }

  /** Returns the schedule without {@link #faults}. */
  Schedule createSchedule() {
    List<Reduction.KeptStep> steps = new ArrayList<>();
    stepLevels.forEach((index, level) -> steps.add(new Reduction.KeptStep(index, level)));
    Reduction reduction =
        new Reduction(
            Set.copyOf(simplifiedSettings), Set.copyOf(simplifiedLibrary), steps, keptSwitches);
    return new Schedule(
        base.profileIndex(),
        base.seed(),
        base.branches(),
        List.of(),
        reduction,
        base.enlarged(),
        base.faultsOptional(),
        List.copyOf(masks));
  }
}
