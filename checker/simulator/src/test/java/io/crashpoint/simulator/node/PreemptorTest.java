package io.crashpoint.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.fake.FakeRuns;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PreemptorTest {
  private final Preemptor preemptor =
      Preemptor.create(
          FakeRuns.createContext("threads: {preemption: random}"), 0, () -> false, unused -> {});

  @Test
  void preemptibleTasksBecomeRarerInLongRuns() {
    assertThat(countPreemptibleTasks(32_000)).isBetween(15L, 50L);
    assertThat(countPreemptibleTasks(1_000_000)).isBetween(70L, 160L);
  }

  private long countPreemptibleTasks(int taskCount) {
    return IntStream.range(0, taskCount).filter(task -> preemptor.choosePreemptibleTask()).count();
  }
}
