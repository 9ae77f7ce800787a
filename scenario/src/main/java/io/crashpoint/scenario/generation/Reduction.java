package io.crashpoint.scenario.generation;

import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Parameter;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The edits that shrank a scenario.
 *
 * @param simplifiedSettings bit {@code i} sets the setting with ordinal {@code i} to its simplest
 *     value
 * @param simplifiedLibrary bit {@code i} sets library setting {@code i}, in name order, to its
 *     default
 * @param keptSteps the steps that remain, in order, before the final settle step
 */
public record Reduction(long simplifiedSettings, long simplifiedLibrary, List<KeptStep> keptSteps) {
  /** The highest level of simplification of a step. */
  public static final int MAX_LEVEL = 7;

  /**
   * The step at {@code index}. Each {@code level} halves its count. For a crash, level 1 spares its
   * peers, level 2 loses all unsynced data, and level 3 only kills the process.
   */
  public record KeptStep(int index, int level) {
    Step simplifyStep(Step step) {
      if (level == 0) {
        return step;
      }
      if (step.action().getParameters().contains(Parameter.COUNT)) {
        return step.withArgument(
            Parameter.COUNT, Math.max(1, step.getArgument(Parameter.COUNT) >> level));
      }
      if (step.action() != Action.CRASH) {
        return step;
      }
      Step simplified = step.withArgument(Parameter.PEERS, 0);
      if (level >= 2) {
        simplified = simplified.withArgument(Parameter.LOSS, Parameter.LOSS.getDefaultValue());
      }
      return level >= 3
          ? simplified.withArgument(Parameter.KIND, FaultKind.PROCESS_KILL.ordinal())
          : simplified;
    }
  }

  /** Returns the reduction that changes nothing in {@code scenario}. */
  public static Reduction createIdentity(Scenario scenario) {
    return new Reduction(
        0,
        0,
        IntStream.range(0, scenario.steps().size() - 1)
            .mapToObj(index -> new KeptStep(index, 0))
            .toList());
  }

  public Reduction withKeptSteps(List<KeptStep> otherSteps) {
    return new Reduction(simplifiedSettings, simplifiedLibrary, otherSteps);
  }
}
