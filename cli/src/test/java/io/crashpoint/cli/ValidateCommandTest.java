package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.StateDigest;
import io.crashpoint.trace.codec.TraceDirectoryWriter;
import io.crashpoint.trace.codec.TraceEncoding;
import io.crashpoint.trace.codec.TraceManifest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValidateCommandTest {
  private static final Configuration VOTERS = new Configuration(1, 0, 0);
  private static final LogEntry ENTRY = new LogEntry(1, 1, 0, null);

  @TempDir Path directory;

  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  private static Event createRecovered(long term, int votedFor, List<LogEntry> entries) {
    return new Event.Recovered(
        new RecoveredState(
            term,
            votedFor,
            null,
            1,
            entries,
            entries.size(),
            entries.size(),
            0,
            VOTERS,
            StateDigest.EMPTY));
  }

  /** A single voter commits one entry, restarts and recovers {@code entries}. */
  private void writeTrace(List<LogEntry> entries) throws IOException {
    Event started = new Event.Started(Event.DiskOrigin.RETAINED);
    List<List<Event>> incarnations =
        List.of(
            List.of(
                started,
                createRecovered(0, NodeSet.NO_NODE, List.of()),
                new Event.TimerFired(),
                new Event.VoteDurable(1, 0),
                new Event.BecameLeader(1),
                new Event.EntryAppended(ENTRY, 0),
                new Event.LogDurable(1, 1),
                new Event.Committed(1),
                new Event.Crashed(true)),
            List.of(started, createRecovered(1, 0, entries)));
    try (var writer =
        TraceDirectoryWriter.createOrdered(
            directory,
            new TraceManifest(ProtocolProfile.JOINT_CONSENSUS, VOTERS, false),
            TraceEncoding.NDJSON)) {
      for (int index = 0; index < incarnations.size(); index++) {
        for (int sequence = 0; sequence < incarnations.get(index).size(); sequence++) {
          writer.accept(0, index + 1, sequence, incarnations.get(index).get(sequence));
        }
      }
    }
  }

  private void editTrace(String pattern, String replacement) throws IOException {
    Path file = directory.resolve("A.ndjson");
    Files.writeString(file, Files.readString(file).replaceAll(pattern, replacement));
  }

  private int runValidate(String... options) {
    return runValidate(directory, options);
  }

  private int runValidate(Path traceDirectory, String... options) {
    String[] arguments =
        Stream.concat(Stream.of("validate", traceDirectory.toString()), Stream.of(options))
            .toArray(String[]::new);
    return Main.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errors, true))
        .execute(arguments);
  }

  @Test
  void passesACompleteTrace() throws IOException {
    writeTrace(List.of(ENTRY));
    assertThat(runValidate()).isEqualTo(ExitStatus.PASS);
    assertThat(output.toString()).isEqualToIgnoringNewLines("pass: 11 events");
  }

  @Test
  void completeTraceWithoutAnOrderPassesAndNamesTheUncheckedRules() throws IOException {
    writeTrace(List.of(ENTRY));
    editTrace("\"step\":\\d+,", "");
    assertThat(runValidate("--json")).isEqualTo(ExitStatus.PASS);
    assertThat(output.toString())
        .contains("\"verdict\":\"pass\"", "\"not_observed\":[]", "\"unchecked\":[\"stale-read");
  }

  @ParameterizedTest
  @ValueSource(strings = {"timer_fired", "crashed"})
  void traceWithoutAnOrderAndOneEventIsAPartialPass(String eventType) throws IOException {
    writeTrace(List.of(ENTRY));
    editTrace("\"step\":\\d+,|.*" + eventType + ".*\n", "");
    assertThat(runValidate()).isEqualTo(ExitStatus.QUALIFIED_PASS);
  }

  /** B lacks two events, and then reports three conflicting entries durable. */
  @Test
  void traceThatNoFillingExplainsIsNoPass() {
    assertThat(runValidate(Path.of("src/test/resources/unfillable-gap")))
        .isEqualTo(ExitStatus.QUALIFIED_PASS);
    assertThat(output.toString()).contains("not observed on B: 2 of", "partial-pass: ");
  }

  @Test
  void traceWithAGapIsAPartialPassAndSaysWhatIsMissing() throws IOException {
    writeTrace(List.of(ENTRY));
    editTrace(".*(timer_fired|crashed).*\n", "");
    assertThat(runValidate()).isEqualTo(ExitStatus.QUALIFIED_PASS);
    assertThat(output.toString())
        .contains(
            "not observed on A: 1 of 10 events; the end of 1 of 2 incarnations",
            "partial-pass: 9 events");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "\"timestamp\":-$1,",
        "\"timestamp\":\"noon\",",
        "\"step\":$1,",
        "\"step\":$1,\"timestamp\":-$1,"
      })
  void reportsAViolationWhateverTheTimestamps(String replacement) throws IOException {
    writeTrace(List.of());
    editTrace("\"step\":(\\d+),", replacement);
    assertThat(runValidate("--json")).isEqualTo(ExitStatus.VIOLATION);
    assertThat(output.toString())
        .contains(
            "\"verdict\":\"violation\"",
            "\"rule\":\"durable-entry-lost\"",
            "\"data\":\"incorrect\"");
  }

  @Test
  void isInconclusiveWithoutASavedEntry() throws IOException {
    writeTrace(List.of(ENTRY));
    editTrace(".*committed.*\n", "");
    assertThat(runValidate()).isEqualTo(ExitStatus.UNDECIDED);
    assertThat(output.toString()).contains("undecided: the trace shows no saved entry");
  }

  @Test
  void isInconclusiveWhenOnlyAnUnknownDiskOriginExemptsALoss() throws IOException {
    writeTrace(List.of());
    editTrace("retained", "unknown");
    assertThat(runValidate("--json")).isEqualTo(ExitStatus.UNDECIDED);
    assertThat(output.toString())
        .contains("\"undecided_reasons\":[\"durable-entry-lost at incarnation 2");
  }

  @Test
  void refusesAFileOfAnUnknownType() throws IOException {
    writeTrace(List.of(ENTRY));
    Files.copy(directory.resolve("A.ndjson"), directory.resolve("B.log"));
    assertThat(runValidate()).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(errors.toString()).contains("B.log: unknown file type");
  }

  @Test
  void reportsADamagedLineAfterAViolationAsAnError() throws IOException {
    writeTrace(List.of());
    editTrace("\\z", "damaged\n");
    assertThat(runValidate("--json")).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(output.toString()).startsWith("{\"verdict\":\"error\"");
    assertThat(errors.toString()).contains("A.ndjson:12: invalid JSON");
  }
}
