package io.crashpoint.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadThrottleTest {
  private static final long SNAPSHOT_BYTES = 1_000_000;

  @ParameterizedTest
  @CsvSource({"3, 10000, 10000", "10000, 100, 200"})
  void onlyAStoreThatKeepsItsSnapshotsGetsALowerRate(int keptCount, int minCount, int maxCount) {
    LoadThrottle throttle = new LoadThrottle(SNAPSHOT_BYTES);
    int snapshotCount = 0;

    for (int interval = 0; interval < 10_000; interval++) {
      if (throttle.admitInterval(SNAPSHOT_BYTES * Math.min(keptCount, snapshotCount))) {
        snapshotCount++;
      }
    }

    assertThat(snapshotCount).isBetween(minCount, maxCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 50, false", "1000000, 1, false", "1000000, 4, true"})
  void onlyRepeatedTransfersAtALowerRateMayHideAStall(
      long growthBytes, int transferCount, boolean expected) {
    LoadThrottle throttle = new LoadThrottle(SNAPSHOT_BYTES);

    for (int interval = 0; interval < 100; interval++) {
      throttle.admitInterval(growthBytes * interval);
      throttle.recordChunk(1, interval % transferCount);
    }

    assertThat(throttle.mayHideStall()).isEqualTo(expected);
  }
}
