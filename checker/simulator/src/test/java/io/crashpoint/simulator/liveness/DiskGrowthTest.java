package io.crashpoint.simulator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DiskGrowthTest {
  /** A step is then 100 bytes. */
  private static final long LARGEST_BYTES = 12_700;

  @Test
  void countsDownloadOfLaggingNodeUpToSizeOfLargestDisk() {
    assertThat(countSteps(time -> createSamples(9, LARGEST_BYTES, 3, 100 * time))).isEqualTo(128);
  }

  @Test
  void countsDownloadWhenNoAppliedIndexIsKnown() {
    assertThat(countSteps(time -> createSamples(0, LARGEST_BYTES, 0, 100 * time))).isEqualTo(128);
  }

  @Test
  void ignoresNodesThatApplyNewWrites() {
    assertThat(
            countSteps(
                time ->
                    createSamples(
                        2 + time / 2, LARGEST_BYTES + 60 * time, 1 + time / 2, 60 * time)))
        .isZero();
  }

  @Test
  void ignoresLeaderThatGrowsWhileFollowerStalls() {
    assertThat(countSteps(time -> createSamples(9, LARGEST_BYTES + 100 * time, 3, 500))).isZero();
  }

  @Test
  void ignoresLaggingNodeThatAppendsTheEntriesOfNewLeaders() {
    assertThat(
            countSteps(
                time ->
                    List.of(
                        new DiskGrowth.Sample(0, 9, false, () -> LARGEST_BYTES),
                        new DiskGrowth.Sample(1, 8, false, () -> 100 * time))))
        .isZero();
  }

  private static List<DiskGrowth.Sample> createSamples(
      long leaderIndex, long leaderBytes, long followerIndex, long followerBytes) {
    return List.of(
        new DiskGrowth.Sample(0, leaderIndex, true, () -> leaderBytes),
        new DiskGrowth.Sample(1, followerIndex, true, () -> followerBytes));
  }

  private static long countSteps(LongFunction<List<DiskGrowth.Sample>> samplesByTime) {
    DiskGrowth growth = new DiskGrowth();
    return LongStream.range(0, 1_000).mapToObj(samplesByTime).filter(growth::sampleGrowth).count();
  }
}
