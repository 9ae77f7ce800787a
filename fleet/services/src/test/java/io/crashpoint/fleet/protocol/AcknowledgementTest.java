package io.crashpoint.fleet.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.message.CompletionOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AcknowledgementTest {
  private static final Acknowledgement STORED =
      new Acknowledgement(2, "0123456789ab", 1, 7, CompletionOutcome.STORED, 2, 3, 4, 5);

  @TempDir private Path directory;

  private List<Acknowledgement> readLog(String text) throws IOException {
    List<Acknowledgement> records = new ArrayList<>();
    Acknowledgement.readLog(Files.writeString(directory.resolve("copy"), text), records::add);
    return records;
  }

  @Test
  void readsRecordsAroundOneThatIsCutAnywhere() throws IOException {
    Path file = directory.resolve("log");
    STORED.appendLine(file);
    String line = Files.readString(file);
    for (int length = 1; length < line.length() - 1; length += 7) {
      String partial = line.substring(0, length);
      STORED.appendLine(Files.writeString(file, partial));
      assertThat(file).content().isEqualTo(partial + "\n" + line);
      assertThat(readLog(partial + "\n" + line + partial + line + "\0\0" + line + partial))
          .containsExactly(STORED, STORED, STORED);
    }
  }

  @Test
  void refusesOtherFiles() {
    for (String text :
        List.of("connected to a coordinator", "{\"run_id\":1}", "{\n  \"version\" : 2\n}")) {
      assertThatThrownBy(() -> readLog(text)).hasMessageContaining("not an acknowledgement");
    }
  }

  @Test
  void readsRetriedBatchOfVersion1() throws IOException {
    assertThat(
            readLog(
                "{\"version\":1,\"campaign_id\":\"0123456789ab\",\"first_run_id\":8,\"run_count\":4,\"digest\":0,\"outcome\":\"RETRIED\"}"))
        .singleElement()
        .extracting(Acknowledgement::taskId, Acknowledgement::outcome)
        .containsExactly(8L, CompletionOutcome.FAILED);
  }

  @Test
  void readsLineOfVersion2() throws IOException {
    assertThat(
            readLog(
                "{\"version\":2,\"campaign_id\":\"17e01ca74412\",\"task_id\":0,\"digest\":1872235844120244259,\"outcome\":\"STORED\",\"started_at_millis\":1799440244690,\"elapsed_millis\":1659,\"cpu_millis\":2850,\"answered_at_millis\":1799440246397}"))
        .singleElement()
        .extracting(Acknowledgement::digest)
        .isEqualTo(1872235844120244259L);
  }
}
