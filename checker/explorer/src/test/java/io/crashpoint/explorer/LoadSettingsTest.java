package io.crashpoint.explorer;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSettingsTest {
  private static final String CONFIG =
      """
      strategy: random
      network: {bandwidth: 30KB}
      snapshot: {bytes: 300KB}
      library: {catch_up_election_timeouts: %s}
      steps: [{elect: A}, {write: 5}, {snapshot: all}, {settle_under_load: [A, B, D]}]
      """;

  @ParameterizedTest
  @CsvSource({"10, INCONCLUSIVE, .*'catch_up_election_timeouts' at 10000", "9999, PASS, ''"})
  void stallWithoutTheLoadSettingsIsNoViolation(
      int catchUpTimeouts, Verdict expectedVerdict, String expectedMessage) {
    RunResult result =
        TestTargets.executeFirstRun(
            TestTargets.createExecutor(TestTargets.CORRECT, CONFIG.formatted(catchUpTimeouts)));

    assertThat(result.verdict()).isEqualTo(expectedVerdict);
    assertThat(result.message()).matches(expectedMessage);
  }

  @Test
  void stallOfAFindingFileIsInconclusive() {
    RunResult result =
        TestTargets.executeFirstRun(
            TestTargets.createExecutor(
                TestTargets.CORRECT, CONFIG.formatted(10) + "finding: {id: stall}"));

    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.message()).contains("'catch_up_election_timeouts' at 10000");
  }
}
