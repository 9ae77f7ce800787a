package io.crashpoint.report.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LibraryLogTest {
  private final LibraryLog log = new LibraryLog();

  private void appendRetries(int count) {
    for (int index = 0; index < count; index++) {
      log.appendText(2_000_000, 0, "retry " + index + " failed\n\tat Appender.send\n");
    }
  }

  @Test
  void repeatedMessagesDoNotEvictTheCauseOfAStall() {
    appendRetries(100);
    log.appendText(3_000_000, 1, "closing the server\n\tat Election.run\n");
    appendRetries(30_000);

    List<String> lines = log.formatLines();

    assertThat(lines.subList(14, 20))
        .containsExactly(
            "2.000000 A retry 7 failed",
            "2.000000 A \tat Appender.send",
            "3.000000 B closing the server",
            "3.000000 B \tat Election.run",
            "-- 40184 lines are omitted above; the log is complete from here",
            "2.000000 A retry 20000 failed");
    assertThat(lines).hasSize(19 + 20_000);
  }

  @Test
  void distinctLinesAreBounded() {
    for (int index = 0; index < 50_000; index++) {
      log.appendText(
          0, 0, Integer.toBinaryString(index).replace('0', 'a').replace('1', 'b') + "\n");
    }

    assertThat(log.formatLines()).hasSize(2 * 20_000 + 1);
  }

  @Test
  void shortLogIsComplete() {
    appendRetries(100);

    assertThat(log.formatLines()).hasSize(200);
  }
}
