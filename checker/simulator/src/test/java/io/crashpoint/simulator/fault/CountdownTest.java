package io.crashpoint.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.step.Step;
import org.junit.jupiter.api.Test;

class CountdownTest {
  @Test
  void countsOnlySelectedNodesAndStaysDue() {
    Countdown<Step> countdown = new Countdown<>(0b110, new Step.Settle(), 0, 2);
    assertThat(countdown.countOccurrence(0)).isFalse();
    assertThat(countdown.countOccurrence(1)).isFalse();
    assertThat(countdown.countOccurrence(2)).isTrue();
    assertThat(countdown.countOccurrence(0)).isFalse();
    assertThat(countdown.countOccurrence(1)).isTrue();
    assertThat(countdown.getCount()).isEqualTo(3);
  }
}
