package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.scenario.seed.SeedToken;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The small runs of a task that may be repeated at full size, each at most once: the newest of
 * those that began at a new recovered state or reached something new, and then the others.
 */
final class ScalingQueue {
  private final ArrayDeque<String> seeds = new ArrayDeque<>();

  void addResult(RunResult result, boolean novel) {
    if (!result.feedback().scalable()) {
      return;
    }
    if (novel) {
      seeds.addFirst(result.seed());
    } else {
      seeds.addLast(result.seed());
    }
  }

  @Nullable PlannedRun pollRun() {
    String seed = seeds.poll();
    return seed == null
        ? null
        : new PlannedRun(
            SeedToken.parse(seed).schedule().withScaling(), ProfileQueue.DERIVED_CLASS_HASH);
  }
}
