package io.crashpoint.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.server.node.TraceRecorder.NumberedEvent;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.codec.TraceDirectoryReader;
import io.crashpoint.trace.codec.TraceEncoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TraceFileTest {
  private static final Event EVENT = new Event.SteppedDown();

  @TempDir Path nodeDirectory;
  @TempDir Path traceDirectory;

  @Test
  void endsAtLimitAfterFileIsDeleted() throws IOException {
    TraceFile file = openFile(1000);
    file.saveEvents(nodeDirectory, 1, List.of(new NumberedEvent(0, EVENT)));
    Files.delete(traceDirectory.resolve("A.ndjson"));
    List<NumberedEvent> events = Collections.nCopies(100, new NumberedEvent(1, EVENT));
    file.saveEvents(nodeDirectory, 1, events);
    assertThatThrownBy(() -> file.saveEvents(nodeDirectory, 1, events))
        .hasMessageContaining("trace_limit_bytes");
  }

  @Test
  void recordsThatItStopsAtItsLimit() throws IOException {
    List<NumberedEvent> batch =
        LongStream.range(0, 100).mapToObj(sequence -> new NumberedEvent(sequence, EVENT)).toList();
    openFile(1000).saveEvents(nodeDirectory, 1, batch);

    List<Event> events = new ArrayList<>();
    new TraceDirectoryReader(traceDirectory)
        .readByNode((node, incarnation, sequence, event) -> events.add(event));
    assertThat(events).hasSize(101).endsWith(new Event.RecordingStopped());
  }

  @Test
  void leavesGapForEventBeyondLineLimit() throws IOException {
    Event oversized = new Event.Failed(Event.FailureKind.STOPPED, "x".repeat(64 << 20), false);
    List<NumberedEvent> events =
        List.of(
            new NumberedEvent(0, EVENT),
            new NumberedEvent(1, oversized),
            new NumberedEvent(2, EVENT));
    assertThat(openFile(1 << 30).saveEvents(nodeDirectory, 1, events)).isEqualTo(1);

    List<Long> sequences = new ArrayList<>();
    new TraceDirectoryReader(traceDirectory)
        .readByNode((node, incarnation, sequence, event) -> sequences.add(sequence));
    assertThat(sequences).containsExactly(0L, 2L);
  }

  @Test
  void revealsRollbackWithinIncarnation() throws IOException {
    TraceFile file = openFile(1000);
    Path positionFile = Incarnation.getPositionFile(nodeDirectory);
    file.saveEvents(nodeDirectory, 1, List.of(new NumberedEvent(0, EVENT)));
    byte[] backup = Files.readAllBytes(positionFile);
    file.saveEvents(nodeDirectory, 1, List.of(new NumberedEvent(1, EVENT)));
    assertThat(findOrigin()).isEqualTo(Event.DiskOrigin.RETAINED);
    Files.write(positionFile, backup);
    assertThat(findOrigin()).isEqualTo(Event.DiskOrigin.ROLLED_BACK);
  }

  @Test
  void ordersTheFilesOfSuccessiveLostDisks() throws IOException {
    Instant firstStart = Instant.parse("2027-01-01T00:00:00Z");
    for (int diskIndex = 0; diskIndex < 3; diskIndex++) {
      TraceFile file = openFile(1000);
      Incarnation incarnation =
          Incarnation.countStart(
              nodeDirectory,
              file.getInitialPosition(),
              Event.DiskOrigin.RETAINED,
              firstStart.plusSeconds(60L * diskIndex));
      file.saveEvents(
          nodeDirectory,
          incarnation.number(),
          List.of(new NumberedEvent(0, new Event.Committed(diskIndex))));
      Files.move(
          traceDirectory.resolve("A.ndjson"),
          traceDirectory.resolve("A.ndjson." + (3 - diskIndex)));
      Files.delete(traceDirectory.resolve("A.incarnation"));
      Files.delete(Incarnation.getPositionFile(nodeDirectory));
    }
    List<Event> events = new ArrayList<>();
    new TraceDirectoryReader(traceDirectory)
        .readByNode((node, incarnation, sequence, event) -> events.add(event));
    assertThat(events)
        .containsExactly(new Event.Committed(0), new Event.Committed(1), new Event.Committed(2));
  }

  /** The backup copies the storage before the trace. */
  @ParameterizedTest
  @EnumSource(names = {"RETAINED", "REPLACED", "UNKNOWN"})
  void advancesIncarnationAfterLiveBackup(Event.DiskOrigin assumedOrigin) throws IOException {
    Path storedFile = Incarnation.getPositionFile(nodeDirectory);
    Path tracedFile = traceDirectory.resolve("A.incarnation");
    int firstNumber = recordStart(Event.DiskOrigin.RETAINED, 0);
    byte[] storedBackup = Files.readAllBytes(storedFile);
    openFile(1000)
        .saveEvents(
            nodeDirectory, firstNumber, List.of(new NumberedEvent(1, new Event.Committed(1))));
    byte[] tracedBackup = Files.readAllBytes(tracedFile);
    int secondNumber = recordStart(Event.DiskOrigin.RETAINED, 60);
    assertThat(secondNumber).isGreaterThan(firstNumber);
    Files.write(storedFile, storedBackup);
    Files.write(tracedFile, tracedBackup);

    assertThat(recordStart(assumedOrigin, 120)).isGreaterThan(secondNumber);
  }

  private int recordStart(Event.DiskOrigin origin, int elapsedSeconds) throws IOException {
    TraceFile file = openFile(1000);
    int number =
        Incarnation.countStart(
                nodeDirectory,
                file.getInitialPosition(),
                origin,
                Instant.parse("2027-01-01T00:00:00Z").plusSeconds(elapsedSeconds))
            .number();
    file.saveEvents(nodeDirectory, number, List.of(new NumberedEvent(0, new Event.Committed(0))));
    Files.writeString(nodeDirectory.resolve("hard-state"), "");
    return number;
  }

  private Event.DiskOrigin findOrigin() throws IOException {
    Files.writeString(nodeDirectory.resolve("hard-state"), "");
    return Incarnation.countStart(
            nodeDirectory,
            openFile(1000).getInitialPosition(),
            Event.DiskOrigin.RETAINED,
            Instant.EPOCH)
        .diskOrigin();
  }

  private TraceFile openFile(long limitBytes) throws IOException {
    var settings = new ServerSettings(100, 1000, 0, 0, 0, TraceEncoding.NDJSON, limitBytes);
    return new TraceFile(
        0, new ClusterConfig(1, null, List.of("A"), new TreeMap<>(), settings), traceDirectory);
  }
}
