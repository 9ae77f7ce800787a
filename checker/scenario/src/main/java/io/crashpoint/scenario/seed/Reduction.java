package io.crashpoint.scenario.seed;

import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.SwitchFilter;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The edits that shrank a scenario.
 *
 * @param simplifiedSettings the settings that take their simplest value
 * @param simplifiedLibrary the indexes, in name order, of the library settings that take their
 *     default
 * @param keptSteps the steps that remain, in order, before the final settle step
 * @param keptSwitches see {@link SwitchFilter}; empty leaves the scenario's own filter
 */
public record Reduction(
    Set<Setting<?>> simplifiedSettings,
    Set<Integer> simplifiedLibrary,
    List<KeptStep> keptSteps,
    Set<Integer> keptSwitches) {
  /** The highest level of simplification of a step. */
  public static final int MAX_LEVEL = 7;

  /**
   * The step at {@code index}. Each {@code level} halves its count. For a crash, level 1 spares its
   * peers, level 2 loses all unsynced data, and level 3 only kills the process.
   */
  public record KeptStep(int index, int level) {
    public Step simplifyStep(Step step) {
      if (level == 0) {
        return step;
      }
      if (step instanceof Step.Counted counted) {
        return counted.withCount(Math.max(1, counted.count() >> level));
      }
      if (step instanceof Step.Crash crash) {
        return crash.withEffect(
            new FaultEffect(
                level >= 3 ? FaultKind.PROCESS_KILL : crash.kind(),
                level >= 2 ? Loss.ALL : crash.loss(),
                crash.downtime(),
                Nodes.NONE));
      }
      return step;
    }
  }

  public Reduction(
      Set<Setting<?>> simplifiedSettings,
      Set<Integer> simplifiedLibrary,
      List<KeptStep> keptSteps) {
    this(simplifiedSettings, simplifiedLibrary, keptSteps, Set.of());
  }

  /** Returns the reduction that changes nothing in {@code scenario}. */
  public static Reduction createIdentity(Scenario scenario) {
    return new Reduction(
        Set.of(),
        Set.of(),
        IntStream.range(0, scenario.steps().size() - 1)
            .mapToObj(index -> new KeptStep(index, 0))
            .toList());
  }

  public Reduction withKeptSteps(List<KeptStep> otherSteps) {
    return new Reduction(simplifiedSettings, simplifiedLibrary, otherSteps, keptSwitches);
  }
}
