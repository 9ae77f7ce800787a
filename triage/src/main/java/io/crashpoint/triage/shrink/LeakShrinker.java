package io.crashpoint.triage.shrink;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Shrinks a resource leak. Its faults stay steps of the cycle, because addressed faults would be
 * one for each repetition.
 */
final class LeakShrinker {
  private final Reproducer reproducer;
  private Reproducer.Trial best;

  LeakShrinker(Reproducer reproducer, Reproducer.Trial original) {
    this.reproducer = reproducer;
    best = original;
  }

  Reproducer.Trial shrinkTrial() {
    List<Step> steps = best.scenario().steps();
    List<Reduction.KeptStep> keptSteps = getReduction().keptSteps();
    int endIndex = Math.min(keptSteps.size(), best.lastStepIndex() + 1);
    int startIndex = steps.subList(0, endIndex).lastIndexOf(new Step.StartCycle());
    if (startIndex < 0 || !trySteps(keptSteps.subList(startIndex, endIndex))) {
      trySteps(keptSteps.subList(0, endIndex));
    }
    if (best.scenario().settings().getDiskModel() != DiskModel.PROCESS) {
      tryReduction(getReduction().withSimplified(List.of(Setting.DISK_MODEL), List.of()));
    }
    tryReduction(getReduction().withSimplified(List.of(Setting.UPGRADE_FROM), List.of()));
    for (int index = getReduction().keptSteps().size() - 1; index >= 0; index--) {
      List<Reduction.KeptStep> remaining = new ArrayList<>(getReduction().keptSteps());
      remaining.remove(index);
      trySteps(remaining);
    }
    return best;
  }

  private boolean trySteps(List<Reduction.KeptStep> steps) {
    return tryReduction(getReduction().withKeptSteps(steps));
  }

  private boolean tryReduction(Reduction reduction) {
    Reproducer.Trial trial =
        reproducer.reproduceFinding(
            best.schedule().withFaults(List.of()).withReduction(reduction), List.of());
    if (trial != null) {
      best = trial;
      reproducer.setBase(trial);
    }
    return trial != null;
  }

  private Reduction getReduction() {
    return Reproducer.getReduction(best.schedule());
  }
}
