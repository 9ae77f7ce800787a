package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.fleet.load.SmallResults;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.Completion;
import io.crashpoint.scenario.seed.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpoolTest {
  @Test
  void restoresIntactBatchesAndDropsDamagedOnes(@TempDir Path directory) throws IOException {
    Spool spool = new Spool(directory);
    for (int runId = 0; runId < 3; runId++) {
      RunResult result =
          SmallResults.createResult(
              new RunTask(runId, 0, Schedule.createFresh(0, 0), 0), "seed", 1);
      spool.saveBatch(
          new ExecutedBatch(
              Completion.packResults(new Batch("0123456789ab", 0, runId, 1), List.of(result)),
              0,
              0));
    }
    Path truncated = directory.resolve("0123456789ab-0");
    Files.write(truncated, Arrays.copyOf(Files.readAllBytes(truncated), 100));
    Path altered = directory.resolve("0123456789ab-1");
    byte[] content = Files.readAllBytes(altered);
    content[content.length / 2] ^= 1;
    Files.write(altered, content);
    assertThat(spool.loadBatches())
        .extracting(executed -> executed.getBatch().firstRunId())
        .containsExactly(2L);
  }
}
