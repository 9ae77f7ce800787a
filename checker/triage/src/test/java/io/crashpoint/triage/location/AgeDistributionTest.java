package io.crashpoint.triage.location;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AgeDistributionTest {
  @Test
  void anOutcomeIsSurprisingIfItIsRecentOnlyInFailingRuns() {
    AgeDistribution failing = new AgeDistribution();
    failing.addAges(new byte[] {1, 1, 1});
    failing.addAges(new byte[] {1, 1, RunSpectrum.NEVER});
    AgeDistribution passing = new AgeDistribution();
    for (int index = 0; index < 50; index++) {
      passing.addAges(new byte[] {1, 9, 9});
    }

    assertThat(failing.computeSurprise(0, passing)).isZero();
    assertThat(failing.computeSurprise(1, passing)).isBetween(0.9, 1.0);
    assertThat(failing.computeSurprise(2, passing)).isBetween(0.1, 0.3);
    assertThat(failing.computeSurprise(3, passing)).isZero();
  }
}
