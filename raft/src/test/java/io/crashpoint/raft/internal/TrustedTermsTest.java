package io.crashpoint.raft.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.internal.storage.HardState;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class TrustedTermsTest {
  @Property(seed = "1")
  void electedTermPrecedesLaterRestoreAndFitsItsReaders(
      @ForAll @LongRange(min = 1_700_000_000_000L, max = 2_790_000_000_000L) long unixMillis) {
    long term = TrustedTerms.computeMinTerm(unixMillis) + 2L * TrustedTerms.MIN_INCREMENT;

    assertThat(TrustedTerms.isForkBetween(term, TrustedTerms.computeMinTerm(unixMillis + 4000)))
        .isTrue();
    assertThat(term).isLessThan(1L << 53);
    assertThat(term << Integer.SIZE)
        .as("stamp version in release 0.3.0")
        .isBetween(0L, HardState.MIN_CONFIRMED_VERSION - 1);
  }
}
