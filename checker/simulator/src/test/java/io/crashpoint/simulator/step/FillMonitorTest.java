package io.crashpoint.simulator.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.recording.RunStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FillMonitorTest {
  private static final Step WRITE = new Step.Write(50);

  private final RunStatistics statistics =
      new Recorder(
              FakeRuns.createContext("steps: [fill]"), RunListener.NONE, FaultPolicy.NONE, false)
          .getStatistics();
  private final AtomicLong savedCount = new AtomicLong();
  private final List<Step> executedSteps = new ArrayList<>();
  private final FillMonitor monitor =
      new FillMonitor(statistics, savedCount::get, step -> !executedSteps.add(step));

  @Test
  void checksProgressAfterEachThirdFailureAndEndsAfterTwelve() {
    IntStream.range(0, 100).forEach(index -> monitor.runStep(WRITE));

    assertThat(executedSteps).hasSize(16).startsWith(WRITE, WRITE, WRITE, new Step.Settle(), WRITE);
  }

  @Test
  void endsAfterAnUndecidedCheck() {
    statistics.setUndecidedStall("undecided");

    monitor.runStep(WRITE);

    assertThat(executedSteps).isEmpty();
  }

  @Test
  void anIncompleteStepThatSavedAWriteIsNoFailure() {
    FillMonitor lossy =
        new FillMonitor(statistics, savedCount::incrementAndGet, step -> !executedSteps.add(step));

    IntStream.range(0, 100).forEach(index -> lossy.runStep(WRITE));

    assertThat(executedSteps).hasSize(100).containsOnly(WRITE);
  }

  /** The shortfall is 100,000 at first. */
  @ParameterizedTest
  @CsvSource({
    "-100, 500, 16",
    "0, 500, 16",
    "200, 500, 16",
    "260, 500, 385",
    "5000, 500, 20",
    "260, 10000, 31"
  })
  void addsTrafficOnlyWhileItsRateSuffices(
      long gainPerBatch, long eventsPerBatch, int expectedBatchCount) {
    long shortfall = 100_000;
    int batchIndex = 0;
    while (shortfall > 0
        && monitor.canCompleteTraffic(
            shortfall, 1_000_000 + batchIndex * eventsPerBatch, batchIndex, 400)) {
      shortfall -= gainPerBatch;
      batchIndex++;
    }

    assertThat(batchIndex).isEqualTo(expectedBatchCount);
  }
}
