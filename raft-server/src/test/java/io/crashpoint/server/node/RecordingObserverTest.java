package io.crashpoint.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecordingObserverTest {
  private static void assertRecordedFailure(
      Exception cause, Event.FailureKind expectedKind, boolean faultInjected) {
    List<Event> recorded = new ArrayList<>();
    var recorder =
        new TraceRecorder(
            events -> {
              recorded.add(events.get(0).event());
              return 0;
            });
    new RecordingObserver(recorder, new CompletableFuture<>()).reportFailure(cause);
    recorder.flushEvents();
    assertThat(recorded)
        .containsExactly(new Event.Failed(expectedKind, cause.toString(), faultInjected));
  }

  @Test
  void distinguishesDamageFromAnIoErrorAndFromABug() {
    assertRecordedFailure(new NoSuchFileException("log"), Event.FailureKind.DAMAGE_DETECTED, false);
    assertRecordedFailure(new IOException("ENOSPC"), Event.FailureKind.STOPPED, true);
    assertRecordedFailure(new IllegalStateException(), Event.FailureKind.STOPPED, false);
  }
}
