package io.crashpoint.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.PagePool;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.run.RunContext;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryThrottleTest {
  @ParameterizedTest
  @CsvSource({
    "simulated, 528, 0",
    "simulated, 529, 20",
    "simulated, 100000, 16666",
    "none, 50000, 0",
    "none, 100000, 16666"
  })
  void delayGrowsToATwelfthOfTheElectionTimeout(
      String threads, long quietMessageCount, long expectedMicros) {
    RunContext context =
        RunContext.create(
            FakeRuns.loadTarget("threads=" + threads, List.of()),
            FakeRuns.createScenario("steps: [settle]"),
            new PagePool(0));
    assertThat(RetryThrottle.computeDelayMicros(context, quietMessageCount))
        .isEqualTo(expectedMicros);
  }
}
