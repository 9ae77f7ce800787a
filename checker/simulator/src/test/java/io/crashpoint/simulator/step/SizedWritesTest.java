package io.crashpoint.simulator.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SizedWritesTest {
  @Test
  void commandsHaveExactlyTheGivenSize() {
    List<Long> sizes = new ArrayList<>();
    Simulation.runScenario(
        FakeRuns.TARGET,
        FakeRuns.createScenario("steps: [{write_sized: {bytes: 3MB, count: 2}}]"),
        new RunListener() {
          @Override
          public void onEvent(long micros, int node, int incarnation, long sequence, Event event) {
            if (event instanceof Event.WriteAcknowledged write) {
              sizes.add((write.commandHash() >>> Integer.SIZE) - 1);
            }
          }
        });

    assertThat(sizes).startsWith(3_000_000L, 3_000_000L).hasSize(3);
  }
}
