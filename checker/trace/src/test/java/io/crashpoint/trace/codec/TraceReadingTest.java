package io.crashpoint.trace.codec;

import static io.crashpoint.trace.codec.SampleEvents.MANIFEST;
import static io.crashpoint.trace.codec.SampleEvents.readEvents;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as recorders and log rotation leave them. */
class TraceReadingTest {
  @TempDir Path directory;

  private static String formatLine(String node, int incarnation, Object sequence) {
    return "{\"node\":\""
        + node
        + "\",\"incarnation\":"
        + incarnation
        + ",\"sequence\":"
        + sequence
        + ",\"type\":\"timer_fired\"}\n";
  }

  private static byte[] compressText(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }

  private Path appendBytes(String name, byte[] bytes) throws IOException {
    TraceDirectoryWriter.openForAppend(directory, MANIFEST, TraceEncoding.NDJSON).close();
    return Files.write(
        directory.resolve(name), bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private Path appendText(String name, String text) throws IOException {
    return appendBytes(name, text.getBytes(StandardCharsets.UTF_8));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100_000})
  void readsEveryGzipMember(int zeroCount) throws IOException {
    var members = new ByteArrayOutputStream();
    for (int sequence = 0; sequence < 3000; sequence++) {
      members.write(compressText(formatLine("A", 1, sequence)));
    }
    members.write(new byte[zeroCount]);
    appendBytes("A.ndjson.gz", members.toByteArray());
    assertThat(readEvents(directory)).hasSize(3000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void refusesDataAfterTheLastReadableGzipMember(int zeroCount) throws IOException {
    appendBytes("A.ndjson.gz", compressText(formatLine("A", 1, 0)));
    appendBytes("A.ndjson.gz", new byte[zeroCount]);
    appendBytes("A.ndjson.gz", compressText(formatLine("A", 1, 1)));
    assertThatThrownBy(() -> readEvents(directory))
        .hasMessageMatching(".*A.ndjson.gz:1: .* is not a gzip member");
  }

  @Test
  void stopsAtTheFirstEndOfAGrowingFile() throws IOException {
    String line = formatLine("A", 1, 1);
    try (var reader =
        new TraceFileReader(
            appendText("A.ndjson", formatLine("A", 1, 0) + line.substring(0, 15)))) {
      assertThat(reader.readRecord()).isNotNull();
      assertThat(reader.readRecord()).isNull();
      appendText("A.ndjson", line.substring(15));
      assertThat(reader.readRecord()).isNull();
    }
  }

  @Test
  void readsTheScannedRecordsOfAGrowingFileInEveryPass() throws IOException {
    Path file = appendText("A.ndjson", formatLine("A", 1, 0) + formatLine("A", 1, 1));
    try (NodeRecordReader reader = NodeRecordReader.scanFile(file).get(0)) {
      appendText("A.ndjson", formatLine("A", 1, 2));
      assertThat(reader.advanceRecord()).isTrue();
      assertThat(reader.advanceRecord()).isFalse();
    }
  }

  @Test
  void mergesTheFilesOfEachNode() throws IOException {
    appendText(
        "cluster.ndjson.2", formatLine("B", 1, 0) + formatLine("A", 1, 0) + formatLine("A", 1, 2));
    appendText("cluster.ndjson.1", formatLine("A", 1, 3) + formatLine("B", 1, 1));
    appendText("A-network.ndjson", formatLine("A", 1, 1) + formatLine("A", 1, 4));
    List<String> positions = new ArrayList<>();
    new TraceDirectoryReader(directory)
        .readByNode(
            (node, incarnation, sequence, event) ->
                positions.add(NodeSet.formatNode(node) + sequence));
    assertThat(positions).containsExactly("A0", "A1", "A2", "A3", "A4", "B0", "B1");
  }

  @Test
  void skipsOneCutLineForEachRestart() throws IOException {
    appendText("A.ndjson", formatLine("A", 1, 0) + "{\"no\n{\"no\n" + formatLine("A", 3, 0));
    assertThat(readEvents(directory)).hasSize(2);
    appendText("A.ndjson", "{\"no\n{\"no\n" + formatLine("A", 4, 0));
    assertThatThrownBy(() -> readEvents(directory))
        .hasMessageContaining("A.ndjson:5: invalid JSON");
  }

  @Test
  void readsAnIntegerWithAZeroFraction() throws IOException {
    appendText("A.ndjson", formatLine("A", 1, "1.0"));
    assertThat(readEvents(directory)).hasSize(1);
    appendText("A.ndjson", formatLine("A", 1, "2.5"));
    assertThatThrownBy(() -> readEvents(directory)).hasMessageContaining("A.ndjson:2: sequence");
  }

  @Test
  void readsDatedAndEmptyRotatedFiles() throws IOException {
    appendText("A.ndjson.2027-01-07_12", formatLine("A", 1, 0));
    appendBytes("A.ndjson.2027-01-07.1.gz", compressText(formatLine("A", 1, 1)));
    appendText("A.ndjson.1.gz", "");
    assertThat(readEvents(directory)).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void raisesTheVersionWithTheFirstRecordOfDamage(TraceEncoding encoding) throws IOException {
    var event = new Event.Failed(Event.FailureKind.DAMAGE_DETECTED, "checksum mismatch", false);
    try (var writer = TraceDirectoryWriter.openForAppend(directory, MANIFEST, encoding)) {
      writer.accept(0, 1, 0, event);
    }
    assertThat(directory.resolve("manifest.json")).content().contains("\"version\" : 2");
    assertThat(readEvents(directory)).containsExactly(event);
  }

  @Test
  void ordersConcatenatedFilesByStep() throws IOException {
    for (int step : new int[] {0, 2, 1, 3}) {
      appendText(
          "all.ndjson",
          formatLine(NodeSet.formatNode(step % 2), 1, step / 2 + ",\"step\":" + step));
    }
    List<Integer> nodes = new ArrayList<>();
    boolean ordered =
        new TraceDirectoryReader(directory)
            .readByStep((node, incarnation, sequence, event) -> nodes.add(node), nodes::clear);
    assertThat(ordered).isTrue();
    assertThat(nodes).containsExactly(0, 1, 0, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsACutLineBeforeRecordsOfOtherNodes(boolean restarted) throws IOException {
    appendText(
        "all.ndjson",
        formatLine("B", 1, 0) + formatLine("A", 1, 0) + "{\"no\n" + formatLine("A", 1, 1));
    appendText("all.ndjson", restarted ? formatLine("B", 2, 0) : formatLine("A", 1, 2));
    assertThat(readEvents(directory)).hasSize(4);
  }

  @Test
  void refusesACutLineInsideAnIncarnationOfASharedFile() throws IOException {
    appendText(
        "all.ndjson",
        formatLine("B", 1, 0) + formatLine("A", 1, 0) + "{\"no\n" + formatLine("A", 1, 2));
    assertThatThrownBy(() -> readEvents(directory))
        .hasMessageContaining("all.ndjson:3: invalid JSON");
  }
}
