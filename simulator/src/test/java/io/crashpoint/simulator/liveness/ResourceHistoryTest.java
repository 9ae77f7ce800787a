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
    history.addSample(new ResourceUsage(5, 0, 1), 5);
    history.addSample(new ResourceUsage(9, 1_000_000, 5), 10);

    assertThat(history.findGrowth(RETENTION, false).site()).isEqualTo("growth of open descriptors");
    assertThat(history.findGrowth(new LogRetention(4, 4096, true), false)).isNull();
  }

  /** Each repetition saves 5 entries of at most 200 bytes. */
  private static String findGrowth(int repetitionCount, LongFunction<ResourceUsage> usageAfter) {
    ResourceHistory history = new ResourceHistory(200);
    for (long count = 1; count <= repetitionCount; count++) {
      history.addSample(usageAfter.apply(count), 5 * count);
    }
    FailureCause growth = history.findGrowth(RETENTION, true);
    return growth == null ? "" : growth.site();
  }
}
