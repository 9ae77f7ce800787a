package io.crashpoint.simulator.run;

import io.crashpoint.scenario.setting.Durations;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.Digests;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each step of a run a key, from which the random draws start again. A key follows from what
 * its step does and not from its index, so the removal of a step leaves the draws of the others.
 */
final class StepKeys {
  private final Map<Long, Integer> stepCountsByHash = new HashMap<>();

  /** Returns a key that no earlier step has, so that a library never draws the same id twice. */
  long createKey(Step step) {
    long hash = hashStep(step);
    return Digests.combine(hash, stepCountsByHash.merge(hash, 1, Integer::sum));
  }

  /** Omits what may differ between equal runs, such as whether the step is optional. */
  private static long hashStep(Step step) {
    long hash = Action.findAction(step).name().hashCode();
    if (step instanceof Step.Targeted targeted) {
      hash = Digests.combine(hash, hashNodes(targeted.nodes()));
    } else if (step instanceof Step.ChangeVoters change) {
      hash = Digests.combine(hash, hashNodes(change.to()));
    } else if (step instanceof Step.Wait wait) {
      hash = Digests.combine(hash, Durations.toMicros(wait.duration()));
    }
    return step instanceof Step.Counted counted ? Digests.combine(hash, counted.count()) : hash;
  }

  private static long hashNodes(Nodes nodes) {
    return nodes.named() << 2 | (nodes.leader() ? 2 : 0) | (nodes.all() ? 1 : 0);
  }
}
