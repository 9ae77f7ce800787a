package io.crashpoint.report.explain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureRateTest {
  @ParameterizedTest
  @CsvSource({
    "7, 7, 0, 7, NEEDED",
    "6, 6, 0, 6, UNDECIDED",
    "10, 1000, 0, 1000, NEEDED",
    "9, 1000, 0, 1000, UNDECIDED",
    "100, 10000, 0, 50, UNDECIDED",
    "100, 100, 0, 0, UNDECIDED",
    "0, 0, 0, 0, UNDECIDED",
    "0, 100, 0, 100, UNDECIDED",
    "100, 100, 1, 100, NOT_NEEDED"
  })
  void decidesOnlyWhatTheSamplesShow(
      int failuresWith,
      int runsWith,
      int failuresWithout,
      int runsWithout,
      FailureRate.Necessity expected) {
    assertThat(
            new FailureRate(failuresWith, runsWith)
                .decideNecessity(new FailureRate(failuresWithout, runsWithout)))
        .isEqualTo(expected);
  }
}
