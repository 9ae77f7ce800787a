package io.crashpoint.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.fake.FakeRuns;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryBoundTest {
  @ParameterizedTest
  @ValueSource(strings = {"{write: 60000}", "{burst: {count: 60000, nodes: A}}"})
  void allowsAStorageCallForEachEntry(String step) {
    RunContext context = FakeRuns.createContext("disk: {latency: 8ms}\nsteps: [" + step + "]");

    assertThat(context.getRecoveryBoundMicros()).isGreaterThan(60_000 * 8_000L);
  }
}
