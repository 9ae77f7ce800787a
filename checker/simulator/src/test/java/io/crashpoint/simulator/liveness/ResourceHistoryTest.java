package io.crashpoint.simulator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.ResourceUsage;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.target.LogRetention;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class ResourceHistoryTest {
  private static final LogRetention RETENTION = new LogRetention(4, 4096, false);

  @Test
  void reportsEachResourceThatKeepsGrowing() {
    assertThat(findGrowth(128, count -> new ResourceUsage(5 + count, 0, 1)))
        .isEqualTo("growth of files");
    assertThat(findGrowth(128, count -> new ResourceUsage(5, 0, count)))
        .isEqualTo("growth of open descriptors");
    assertThat(findGrowth(128, count -> new ResourceUsage(5, 20_000 * count, 1)))
        .isEqualTo("growth of bytes on disk");
  }

  @Test
  void extrapolatesFromTwoRepetitions() {
    assertThat(findGrowth(2, count -> new ResourceUsage(5 + count, 0, 1)))
        .isEqualTo("growth of files");
    assertThat(findGrowth(2, count -> new ResourceUsage(5, 0, 1))).isEmpty();
  }

  @Test
  void acceptsBoundedLeftovers() {
    assertThat(
            findGrowth(
                128,
                count ->
                    new ResourceUsage(Math.min(count, 64), 1_000_000 * Math.min(count, 64), 1)))
        .isEmpty();
  }

  @Test
  void acceptsAFewLeftoversThatAccumulateSlowly() {
    assertThat(findGrowth(128, count -> new ResourceUsage(count / 3, 1_000_000 * (count / 3), 1)))
        .isEmpty();
  }

  /**
   * Expected failure: the correct result is "growth of files". See
   * journal/bugs/small-leaks-pass.md.
   */
  @Test
  void acceptsLeakOfOneFileInTwoRepetitionsBecauseOfOpenBug() {
    assertThat(findGrowth(128, count -> new ResourceUsage(count / 2, 0, 1))).isEmpty();
  }

  /** The allowance is 48 files, and one for each of the 4 retained entries. */
  @Test
  void reportsLeakOnlyAbove52FilesIn64Repetitions() {
    assertThat(findGrowth(128, count -> new ResourceUsage(count > 64 ? 52 : 0, 0, 1))).isEmpty();
    assertThat(findGrowth(128, count -> new ResourceUsage(count > 64 ? 53 : 0, 0, 1)))
        .isEqualTo("growth of files");
  }

  @Test
  void acceptsUsageThatFluctuates() {
    assertThat(findGrowth(128, count -> new ResourceUsage(count % 43, 0, count == 128 ? 100 : 1)))
        .isEmpty();
  }

  @Test
  void acceptsBytesThatTheSavedEntriesExplain() {
    assertThat(findGrowth(128, count -> new ResourceUsage(5, 1_000 * count, 1))).isEmpty();
  }

  @Test
  void judgesOnlyDescriptorsWhileTheLogIsNotCompacted() {
    ResourceHistory history = new ResourceHistory(200);
    history.addSample(new ResourceUsage(5, 0, 1), 5, 0);
    history.addSample(new ResourceUsage(9, 1_000_000, 5), 10, 0);

    assertThat(history.findGrowth(RETENTION, false, 0).site())
        .isEqualTo("growth of open descriptors");
    assertThat(history.findGrowth(new LogRetention(4, 4096, true), false, 0)).isNull();
  }

  @Test
  void reportsALogThatOutgrowsItsSnapshotInterval() {
    ResourceHistory withoutSnapshots = new ResourceHistory(200);
    ResourceHistory withLateSnapshots = new ResourceHistory(200);
    for (long index = 2; index <= 256; index += 2) {
      withoutSnapshots.addSample(new ResourceUsage(5, 0, 1), index, 0);
      withLateSnapshots.addSample(new ResourceUsage(5, 0, 1), index, index / 100 * 100);
    }

    assertThat(withoutSnapshots.findGrowth(RETENTION, false, 7).site())
        .isEqualTo("growth of entries after its snapshot");
    assertThat(withoutSnapshots.findGrowth(RETENTION, false, 0)).isNull();
    assertThat(withLateSnapshots.findGrowth(RETENTION, false, 7)).isNull();
  }

  /** Each repetition saves 5 entries of at most 200 bytes. */
  private static String findGrowth(int repetitionCount, LongFunction<ResourceUsage> usageAfter) {
    ResourceHistory history = new ResourceHistory(200);
    for (long count = 1; count <= repetitionCount; count++) {
      history.addSample(usageAfter.apply(count), 5 * count, 5 * count);
    }
    FailureCause growth = history.findGrowth(RETENTION, true, 0);
    return growth == null ? "" : growth.site();
  }
}
