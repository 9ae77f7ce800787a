package io.crashpoint.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ProcessRandomTest {
  private String threadName = "";

  private Random createLibraryRandom(ProcessRandom process) {
    return process.createLibraryRandom(() -> KeyedRandom.hashName(threadName));
  }

  private long drawOnThread(Random random, String name) {
    threadName = name;
    return random.nextLong();
  }

  @Test
  void drawOfAnotherThreadLeavesTheElectionTimeout() {
    Random original = createLibraryRandom(new ProcessRandom(1, 0, 1));
    Random edited = createLibraryRandom(new ProcessRandom(1, 0, 1));
    drawOnThread(edited, "tracing");

    assertThat(drawOnThread(edited, "follower-7")).isEqualTo(drawOnThread(original, "follower-6"));
  }

  @Test
  void libraryDrawsNoIdTwiceInEqualSteps() {
    StepKeys keys = new StepKeys();
    ProcessRandom process = new ProcessRandom(1, 0, 1);
    Random random = createLibraryRandom(process);
    List<Long> ids = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      process.startStep(keys.createKey(new Step.Write(1)));
      ids.add(drawOnThread(random, "client"));
      ids.add(drawOnThread(random, "client"));
    }

    assertThat(ids).doesNotHaveDuplicates();
  }
}
