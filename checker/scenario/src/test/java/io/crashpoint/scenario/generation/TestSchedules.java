package io.crashpoint.scenario.generation;

import io.crashpoint.scenario.distribution.Generator;
import io.crashpoint.scenario.seed.Generation;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.RandomStream;
import java.util.List;

/** Creates fresh schedules of the first profile. */
final class TestSchedules {
  private TestSchedules() {}

  /** Draws the generator as a campaign does. */
  static Schedule createFocused(long seed) {
    Generator generator =
        new RandomStream(seed, "generator", 0)
            .drawWeighted(List.of(Generator.values()), choice -> choice.weight);
    return Schedule.createFresh(0, seed, new Generation(generator, false, 0));
  }

  static Schedule createSwarm(long seed) {
    return Schedule.createFresh(0, seed, new Generation(Generator.PLAIN, true, 0));
  }
}
