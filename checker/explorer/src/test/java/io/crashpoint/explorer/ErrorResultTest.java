package io.crashpoint.explorer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ErrorResultTest {
  @Test
  void messageHasNoCharacterThatAReportOrLedgerCannotStore() {
    assertThat(RunResult.createError(0, "seed", "a\uD800b\0c\uD83D\uDE00").message())
        .isEqualTo("a?b?c\uD83D\uDE00");
  }
}
