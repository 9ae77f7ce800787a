package io.crashpoint.explorer.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.RunFeedback;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import org.junit.jupiter.api.Test;

class EnlargementQueueTest {
  private static RunResult createPass(long seed, boolean enlargeable) {
    String token = new SeedToken(0, 0, Schedule.createFresh(0, seed)).toString();
    return TestResults.createPass(token, new RunFeedback(enlargeable, new long[0], new long[0], 0));
  }

  @Test
  void enlargesEachEligibleRunOnceAndNovelOnesFirst() {
    EnlargementQueue queue = new EnlargementQueue();
    queue.addResult(createPass(1, true), true);
    queue.addResult(createPass(2, true), false);
    queue.addResult(createPass(3, false), true);
    assertThat(queue.pollRun().schedule()).isEqualTo(Schedule.createFresh(0, 1).withEnlargement());
    assertThat(queue.pollRun().schedule()).isEqualTo(Schedule.createFresh(0, 2).withEnlargement());
    assertThat(queue.pollRun()).isNull();
  }
}
