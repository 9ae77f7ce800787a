package io.crashpoint.triage.shrink;

import io.crashpoint.model.Rule;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.node.ThreadSwitch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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

  private final Trial trial;
  private final Schedule base;

  /** The ids of the remaining switches; null leaves the filter of {@link #trial}. */
  private @Nullable Set<Integer> keptSwitches;

  Candidate(Trial trial) {
    base = trial.schedule();

    Reduction reduction = trial.getReduction();
    masks = new ArrayList<>(base.masks());
    simplifiedSettings = new HashSet<>(reduction.simplifiedSettings());
    simplifiedLibrary = new HashSet<>(reduction.simplifiedLibrary());
    this.trial = trial;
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

  /** Replaces the drawn switches with a list of those of the trial, without {@code switches}. */
  void removeSwitches(List<ThreadSwitch> switches) {
    if (keptSwitches == null) {
      keptSwitches =
          trial.outcome().statistics().getThreadSwitches().stream()
              .map(ThreadSwitch::id)
              .collect(Collectors.toCollection(HashSet::new));
    }
    for (ThreadSwitch removed : switches) {
      keptSwitches.remove(removed.id());
    }
    // An empty list would keep all switches.
    if (keptSwitches.isEmpty()) {
      simplifiedSettings.add(EnvironmentSettings.PREEMPTION);
    }
  }

  /** Returns the schedule without {@link #faults}. */
  Schedule createSchedule() {
    List<Reduction.KeptStep> steps = new ArrayList<>();
    stepLevels.forEach((index, level) -> steps.add(new Reduction.KeptStep(index, level)));
    Set<Integer> switchIds =
        simplifiedSettings.contains(EnvironmentSettings.PREEMPTION)
            ? Set.of()
            : Objects.requireNonNullElse(keptSwitches, trial.getReduction().keptSwitches());
    Reduction reduction =
        new Reduction(
            Set.copyOf(simplifiedSettings), Set.copyOf(simplifiedLibrary), steps, switchIds);
    return new Schedule(
        base.profileIndex(),
        base.seed(),
        base.generation(),
        base.branches(),
        List.of(),
        reduction,
        base.scaled(),
        base.faultsOptional(),
        List.copyOf(masks));
  }
}
