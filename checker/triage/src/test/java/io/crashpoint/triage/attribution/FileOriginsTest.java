package io.crashpoint.triage.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.trace.Event;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileOriginsTest {
  @ParameterizedTest
  @CsvSource({"SYNC, //999.log", "DELETE, 999.log"})
  @SuppressWarnings("NullAway") // Only the formatting of a stack needs the target.
  void retainedWritesDoNotGrowWithTheNumberOfFiles(CallKind lastCall, String expectedKey) {
    NodeAction action = NodeAction.captureEvent(null, new Event.SteppedDown(), 0);
    FileOrigins origins = new FileOrigins();

    for (int index = 0; index < 1_000; index++) {
      String path = index + ".log";
      origins.addCall(action, new StorageCall(CallKind.WRITE, path, null, 0, 1), false);
      origins.addCall(action, new StorageCall(lastCall, path, null, 0, 0), false);
    }

    assertThat(origins.getFirstWrites())
        .hasSize(FileOrigins.MAX_SETTLED_KEY_COUNT)
        .containsKey(expectedKey);
  }
}
