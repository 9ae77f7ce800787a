package io.crashpoint.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceRecorderTest {
  private static final Event EVENT = new Event.SteppedDown();
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  @TempDir Path directory;

  @Test
  void dropsEventsAndLeavesGapWhileOutputIsBlocked() throws Exception {
    List<Long> sequences = new ArrayList<>();
    Semaphore entered = new Semaphore(0);
    Semaphore released = new Semaphore(0);
    TraceRecorder recorder =
        new TraceRecorder(
            events -> {
              entered.release();
              released.acquireUninterruptibly();
              events.forEach(event -> sequences.add(event.sequence()));
              return 0;
            });
    recorder.recordEvent(EVENT);
    CompletableFuture<Void> flush = CompletableFuture.runAsync(recorder::flushEvents);
    entered.acquire();
    for (int count = 0; count < TraceRecorder.QUEUE_CAPACITY + 5; count++) {
      recorder.recordEvent(EVENT);
    }
    released.release(3);
    flush.join();
    recorder.flushEvents();
    recorder.recordEvent(EVENT);
    recorder.flushEvents();

    long lastQueued = TraceRecorder.QUEUE_CAPACITY;
    assertThat(recorder.getDroppedEventCount()).isEqualTo(5);
    assertThat(sequences).endsWith(lastQueued, lastQueued + 6);
  }

  @Test
  void endsTraceWhenOutputFails() {
    TraceRecorder recorder =
        new TraceRecorder(
            events -> {
              throw new IOException("No space left on device");
            });
    recorder.recordEvent(EVENT);
    recorder.flushEvents();
    assertThat(recorder.isRecording()).isFalse();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stopsWaitingForBlockedOutput() {
    CompletableFuture<Integer> output = new CompletableFuture<>();
    TraceRecorder recorder = new TraceRecorder(events -> output.join());
    recorder.recordEvent(EVENT);
    recorder.flushWithTimeout(Duration.ofMillis(50));
    assertThat(recorder.isRecording()).isTrue();
    output.complete(0);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 0, 0, 1, RETAINED",
    "true, 4, 4, 5, RETAINED",
    "true, 3, 4, 220924800, ROLLED_BACK",
    "true, 3, 300000000, 300000001, ROLLED_BACK",
    "false, 0, 300000000, 300000001, REPLACED",
    "true, 4, 0, 220924800, UNKNOWN",
    "false, 0, 4, 220924800, REPLACED",
    "false, 0, 0, 220924800, REPLACED",
  })
  void numbersIncarnationAndInfersDiskOrigin(
      boolean formatted,
      int storedNumber,
      int tracedNumber,
      int expectedNumber,
      Event.DiskOrigin expectedOrigin)
      throws IOException {
    if (formatted) {
      RaftNode.formatStorage(0, directory, NodeSet.of(0));
      new TracePosition(storedNumber, 0).writeFile(Incarnation.getPositionFile(directory));
    }
    assertThat(
            Incarnation.countStart(
                directory, new TracePosition(tracedNumber, 0), Event.DiskOrigin.RETAINED, NOW))
        .isEqualTo(new Incarnation(expectedNumber, expectedOrigin));
  }

  /** Version 1 has no sequence, so a backup from the last incarnation equals the current file. */
  @ParameterizedTest
  @CsvSource({"4, 5, UNKNOWN", "3, 220924800, ROLLED_BACK"})
  void infersDiskOriginFromPositionOfVersion1(
      int storedNumber, int expectedNumber, Event.DiskOrigin expectedOrigin) throws IOException {
    RaftNode.formatStorage(0, directory, NodeSet.of(0));
    Files.writeString(Incarnation.getPositionFile(directory), "1 " + storedNumber + "\n");
    assertThat(
            Incarnation.countStart(
                directory, new TracePosition(4, 0), Event.DiskOrigin.RETAINED, NOW))
        .isEqualTo(new Incarnation(expectedNumber, expectedOrigin));
    assertThat(
            Incarnation.countStart(
                directory, new TracePosition(expectedNumber, 0), Event.DiskOrigin.RETAINED, NOW))
        .isEqualTo(new Incarnation(expectedNumber + 1, Event.DiskOrigin.RETAINED));
  }

  @Test
  void continuesFromTheClockOnACopyOfStorageAndTrace() throws IOException {
    RaftNode.formatStorage(0, directory, NodeSet.of(0));
    var position = new TracePosition(4, 0);
    position.writeFile(Incarnation.getPositionFile(directory));
    assertThat(Incarnation.countStart(directory, position, Event.DiskOrigin.UNKNOWN, NOW))
        .isEqualTo(new Incarnation(220924800, Event.DiskOrigin.UNKNOWN));
  }
}
