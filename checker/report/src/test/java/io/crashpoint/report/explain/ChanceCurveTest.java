package io.crashpoint.report.explain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChanceCurveTest {
  @Test
  void findsARiseThatNoTwoNeighboursShow() {
    assertThat(createCurve(60, 0, 0, 10, 20, 20, 60, 60).formatSummary())
        .isEqualTo(
            "120 of 120 continuations from event 50 on break the rule. The chance rises most between event 40 (20 of 60) and event 50 (60 of 60).");
    assertThat(createCurve(60, 0, 0, 10, 20, 20).listRises())
        .singleElement()
        .extracting(ChanceCurve.Rise::getWidth)
        .isEqualTo(20L);
  }

  @Test
  void reportsNoRiseWithinTheNoise() {
    assertThat(createCurve(4, 1, 3, 2).formatSummary())
        .isEqualTo("No sampled point makes the violation inevitable.");
  }

  private static ChanceCurve createCurve(int runCount, int... failureCounts) {
    return new ChanceCurve(
        IntStream.range(0, failureCounts.length)
            .mapToObj(
                index ->
                    new ChanceCurve.Point(
                        10L * index, new FailureRate(failureCounts[index], runCount)))
            .toList());
  }
}
