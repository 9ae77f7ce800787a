package io.crashpoint.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import org.junit.jupiter.api.Test;

final class LedgerExceptionTest {
  @Test
  void namesClassOfCauseWithoutMessage() {
    assertThat(new LedgerException("file", new IOException("no answer", new ConnectException())))
        .hasMessage("ledger file: no answer: java.net.ConnectException");
    assertThat(new LedgerException("file", new InterruptedException()))
        .hasMessage("ledger file: java.lang.InterruptedException");
  }
}
