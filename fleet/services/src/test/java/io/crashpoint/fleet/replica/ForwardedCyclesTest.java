package io.crashpoint.fleet.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.database.LedgerException;
import org.junit.jupiter.api.Test;

final class ForwardedCyclesTest {
  @Test
  void refusesSecondCycleOfMemberUntilItsFirstEnds() {
    ForwardedCycles cycles = new ForwardedCycles();

    assertThatThrownBy(() -> cycles.runCycle(1, () -> cycles.runCycle(1, () -> "second")))
        .isInstanceOf(LedgerException.class);

    assertThat(cycles.runCycle(1, () -> cycles.runCycle(2, () -> "other"))).isEqualTo("other");
  }
}
