package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class GcOverheadLimitTest {
  private final GcOverheadLimit limit = new GcOverheadLimit();

  @Test
  void windowOfCollectionsExceedsTheLimitAfterAnyHealthyHistory() {
    assertThat(limit.finishWindow(3_600_000, 100_000, 100)).isFalse();
    assertThat(limit.finishWindow(3_630_000, 124_000, 110)).isFalse();
    assertThat(limit.finishWindow(3_660_000, 152_000, 120)).isTrue();
  }

  @Test
  void pauseOfTheProcessDuringOneCollectionDoesNot() {
    assertThat(limit.finishWindow(300_000, 290_000, 1)).isFalse();
  }
}
