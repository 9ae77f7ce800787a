package io.crashpoint.explorer.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.RunFeedback;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import org.junit.jupiter.api.Test;

class ScalingQueueTest {
  private static RunResult createPass(long seed, boolean scalable) {
    String token = new SeedToken(0, 0, Schedule.createFresh(0, seed)).toString();
    return TestResults.createPass(token, new RunFeedback(scalable, new long[0], new long[0], 0));
  }

  @Test
  void scalesEachEligibleRunOnceAndNovelOnesFirst() {
    ScalingQueue queue = new ScalingQueue();
    queue.addResult(createPass(1, true), true);
    queue.addResult(createPass(2, true), false);
    queue.addResult(createPass(3, false), true);
    assertThat(queue.pollRun().schedule()).isEqualTo(Schedule.createFresh(0, 1).withScaling());
    assertThat(queue.pollRun().schedule()).isEqualTo(Schedule.createFresh(0, 2).withScaling());
    assertThat(queue.pollRun()).isNull();
  }
}
