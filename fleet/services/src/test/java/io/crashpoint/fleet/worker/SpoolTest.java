package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpoolTest {
  @TempDir private Path directory;

  private static ExecutedTask createTask(long id, int summaryBytes) {
    return new ExecutedTask(
        new Completion(
            new Lease("0123456789ab", new Task(id, new byte[0]), 1, 1),
            new TaskResult(new byte[summaryBytes], new byte[0], 0, false),
            null,
            null),
        0,
        0,
        0);
  }

  @Test
  void restoresIntactResultsAndDropsDamagedOnes() throws IOException {
    Spool spool = new Spool(directory);
    for (int id = 0; id < 3; id++) {
      spool.addTask(createTask(id, 1_000));
    }
    Path truncated = directory.resolve("0123456789ab-0");
    Files.write(truncated, Arrays.copyOf(Files.readAllBytes(truncated), 100));
    Path altered = directory.resolve("0123456789ab-1");
    byte[] content = Files.readAllBytes(altered);
    content[content.length / 2] ^= 1;
    Files.write(altered, content);
    assertThat(new Spool(directory).listTasks())
        .extracting(executed -> executed.getKey().taskId())
        .containsExactly(2L);
  }

  @Test
  void turnsResultThatNoCoordinatorAcceptsIntoFailure() throws IOException {
    Spool spool = new Spool(directory);
    spool.addTask(createTask(0, CoordinatorClient.MAX_REQUEST_BYTES / 2));
    assertThat(spool.listTasks().get(0).completion().failure().message())
        .contains("accepts at most");
  }

  @Test
  void readsFileOfEarlierRelease() throws IOException {
    Files.copy(SpoolTest.class.getResourceAsStream("/spool-file-0.3.0"), directory.resolve("file"));
    assertThat(new Spool(directory).listTasks().get(0).completion().result().summary())
        .isNotEmpty();
  }
}
