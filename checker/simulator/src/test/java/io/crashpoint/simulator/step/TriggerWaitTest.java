package io.crashpoint.simulator.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.recording.RunListener;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TriggerWaitTest {
  @ParameterizedTest
  @CsvSource({"A, 1, 700000", "A, 2, 2000000", "B, 1, 2000000"})
  void endsAtTheCountedEventOfItsNodesOrAtTheTimeout(String node, int count, long expectedMicros) {
    String script =
        "steps: [{write: 1}, {crash: {nodes: A, downtime: 700ms}}, {wait_for: {event: start, nodes: %s, count: %d, timeout: 2s}}]";
    List<Long> startMicros = new ArrayList<>();
    Simulation.runScenario(
        FakeRuns.TARGET,
        FakeRuns.createScenario(script.formatted(node, count)),
        new RunListener() {
          @Override
          public void onStep(int stepIndex, long timeMicros) {
            startMicros.add(timeMicros);
          }
        });

    assertThat(startMicros.get(3) - startMicros.get(2)).isEqualTo(expectedMicros);
  }
}
