package io.crashpoint.trace.codec;

import static io.crashpoint.trace.codec.SampleEvents.EVENTS;
import static io.crashpoint.trace.codec.SampleEvents.MANIFEST;
import static io.crashpoint.trace.codec.SampleEvents.readEvents;
import static io.crashpoint.trace.codec.SampleEvents.writeIncarnation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.TraceDigest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceDirectoryTest {
  @TempDir Path directory;

  private void editFile(String name, UnaryOperator<String> edit) throws IOException {
    Files.writeString(
        directory.resolve(name), edit.apply(Files.readString(directory.resolve(name))));
  }

  @ParameterizedTest
  @EnumSource
  void readsEveryEventTypeBack(TraceEncoding encoding) throws IOException {
    assertThat(EVENTS).<Class<?>>extracting(Object::getClass).containsAll(EventTypes.CLASSES);
    writeIncarnation(directory, encoding);
    assertThat(readEvents(directory)).isEqualTo(EVENTS);
    assertThat(new TraceDirectoryReader(directory).getManifest()).isEqualTo(MANIFEST);
  }

  @ParameterizedTest
  @EnumSource
  void treatsAFileCutAtAnyByteAsAGap(TraceEncoding encoding) throws IOException {
    writeIncarnation(directory, encoding);
    Path file = directory.resolve("A" + encoding.extension);
    byte[] bytes = Files.readAllBytes(file);
    int lineCount = 0;
    for (int length = 1; length < bytes.length; length++) {
      lineCount += bytes[length - 1] == '\n' ? 1 : 0;
      if (lineCount > 0) {
        int zeroCount = length % 2 * 9;
        Files.write(file, Arrays.copyOf(Arrays.copyOf(bytes, length), length + zeroCount));
        List<Event> events = readEvents(directory);
        assertThat(events)
            .hasSizeBetween(lineCount, lineCount + 1)
            .isEqualTo(EVENTS.subList(0, events.size()));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void appendsAfterACutLine(TraceEncoding encoding) throws IOException {
    writeIncarnation(directory, encoding);
    Path file = directory.resolve("A" + encoding.extension);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 4));
    writeIncarnation(directory, encoding);
    assertThat(readEvents(directory))
        .hasSize(2 * EVENTS.size() - 1)
        .endsWith(EVENTS.toArray(Event[]::new));
  }

  @ParameterizedTest
  @EnumSource
  void skipsSeveralCutLinesAtTheEndOfAFile(TraceEncoding encoding) throws IOException {
    writeIncarnation(directory, encoding);
    Path file = directory.resolve("A" + encoding.extension);
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    Files.writeString(
        file, text + (text.substring(0, 7) + "\n").repeat(3), StandardCharsets.ISO_8859_1);
    assertThat(readEvents(directory)).isEqualTo(EVENTS);
    Files.writeString(file, text + "damaged line\n".repeat(2), StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> readEvents(directory)).isInstanceOf(TraceFormatException.class);
  }

  @Test
  void skipsBinaryLinesThatAreCutAtAnyByteAndPaddedWithZeros() throws IOException {
    writeIncarnation(directory, TraceEncoding.BINARY);
    Path file = directory.resolve("A.trace");
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    var failure = new Event.Failed(Event.FailureKind.STOPPED, "No space left on device", true);
    byte[] line =
        new BinaryLineCodec().encodeLine(new TraceRecord(0, 2, 1, TraceRecord.NO_STEP, failure));
    for (int length = 1; length < line.length; length++) {
      for (int zeroCount : new int[] {0, 512}) {
        String prefix = new String(line, 0, length, StandardCharsets.ISO_8859_1);
        Files.writeString(
            file,
            text + (prefix + "\0".repeat(zeroCount) + "\n").repeat(2),
            StandardCharsets.ISO_8859_1);
        assertThat(readEvents(directory)).isEqualTo(EVENTS);
      }
    }
  }

  @Test
  void skipsACutLineBeforeTheNextIncarnation() throws IOException {
    writeIncarnation(directory, TraceEncoding.NDJSON);
    writeIncarnation(directory, TraceEncoding.NDJSON);
    editFile("A.ndjson", text -> text.replaceFirst("\"power_loss\":true}", "\"power_loss\":tr"));
    assertThat(readEvents(directory)).hasSize(2 * EVENTS.size() - 1);
  }

  @Test
  void readsFilesAsEditorsSaveThem() throws IOException {
    writeIncarnation(directory, TraceEncoding.NDJSON);
    for (String name : List.of("A.ndjson", "manifest.json")) {
      editFile(
          name,
          text ->
              "\ufeff"
                  + text.replace("\n", " \r\n\r\n")
                      .replace("\"A\"", "\"a\"")
                      .replace("\"started\"", "\"STARTED\",\"timestamp\":[1]"));
    }
    Files.move(directory.resolve("A.ndjson"), directory.resolve("first node.NDJSON"));
    assertThat(readEvents(directory)).isEqualTo(EVENTS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "A.ndjson|\"timer_fired\"}|\"timer_fi|A.ndjson:5: invalid JSON",
        "A.ndjson|timer_fired|timer_expired|A.ndjson:5: type: expected one of",
        "A.ndjson|\"sequence\":4,|\"sequence\":3,|A.ndjson:5: incarnation 1, sequence 3 does not follow",
        "A.ndjson|\"sequence\":4,|\"sequence\":4,\"host\":1,|A.ndjson:5: unknown key 'host'",
        "A.ndjson|\"first_removed_index\":14|\"first_removed_index\":-1|A.ndjson:23: first_removed_index: expected an integer from 0",
        "A.ndjson|\"receiver\":\"C\"|\"receiver\":\"C1\"|A.ndjson:6: receiver: node name 'C1'",
        "A.ndjson|\"power_loss\":true|\"power_loss\":1|A.ndjson:39: power_loss: expected one of",
        "manifest.json|\"version\" : 4|\"version\" : 5|manifest.json:2: unknown trace version 5",
        "manifest.json|\"profile\" :|\"profile\"|manifest.json:3: Unexpected character"
      })
  void namesTheFileAndLineOfDamage(
      String name, String original, String replacement, String expectedMessage) throws IOException {
    writeIncarnation(directory, TraceEncoding.NDJSON);
    editFile(name, text -> text.replace(original, replacement));
    assertThatThrownBy(() -> readEvents(directory))
        .isInstanceOf(TraceFormatException.class)
        .hasMessageContaining(expectedMessage);
  }

  /** Moves the events of the first of two incarnations from A.ndjson to {@code name}. */
  private Path rotateFile(String name) throws IOException {
    writeIncarnation(directory, TraceEncoding.NDJSON);
    writeIncarnation(directory, TraceEncoding.NDJSON);
    List<String> lines = Files.readAllLines(directory.resolve("A.ndjson"));
    Files.write(directory.resolve("A.ndjson"), lines.subList(EVENTS.size(), lines.size()));
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    try (OutputStream stored = Files.newOutputStream(file);
        OutputStream output = name.endsWith(".gz") ? new GZIPOutputStream(stored) : stored) {
      output.write(
          String.join("\n", lines.subList(0, EVENTS.size())).getBytes(StandardCharsets.UTF_8));
    }
    return file;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A.jsonl",
        "a.JSONL",
        "A.ndjson.gz",
        "A.ndjson.1",
        "A.ndjson.2.gz",
        "A.ndjson-20270107",
        "A.1.ndjson"
      })
  void readsRotatedAndCompressedFiles(String name) throws IOException {
    rotateFile(name);
    assertThat(readEvents(directory)).hasSize(2 * EVENTS.size());
  }

  @ParameterizedTest
  @CsvSource({
    "A.json,A.json: unknown file type",
    "A,A: unknown file type",
    "A.ndjson.zst,A.ndjson.zst: unknown file type",
    ".A.ndjson.old,.A.ndjson.old: unknown file type",
    "old/A.ndjson,old: not a regular file",
    "B.ndjson/A.ndjson,B.ndjson: not a regular file"
  })
  void refusesAFileThatItWouldNotRead(String name, String expectedMessage) throws IOException {
    rotateFile(name);
    assertThatThrownBy(() -> readEvents(directory))
        .isInstanceOf(TraceFormatException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 300})
  void refusesATruncatedGzipFile(int length) throws IOException {
    Path file = rotateFile("A.ndjson.gz");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), length));
    assertThatThrownBy(() -> readEvents(directory))
        .isInstanceOf(TraceFormatException.class)
        .hasMessageMatching(".*A.ndjson.gz:1: .*gzip.*");
  }

  @Test
  void refusesAnEmptyTrace() throws IOException {
    assertThatThrownBy(() -> readEvents(directory))
        .hasMessageContaining("manifest.json: no such file");
    writeIncarnation(directory, TraceEncoding.NDJSON);
    editFile("A.ndjson", text -> "\n");
    assertThatThrownBy(() -> readEvents(directory))
        .hasMessageContaining("A.ndjson:1: the trace is empty");
  }

  @Test
  void refusesAnOverlongLine() throws IOException {
    writeIncarnation(directory, TraceEncoding.NDJSON);
    editFile("A.ndjson", text -> text + " ".repeat(TraceFileReader.MAX_LINE_BYTES + 1));
    assertThatThrownBy(() -> readEvents(directory))
        .hasMessageContaining("A.ndjson:" + (EVENTS.size() + 1) + ": line is longer");
  }

  @Test
  void restoresTheTotalOrderOnlyWhileNoStepIsMissing() throws IOException {
    for (int attempt = 0; attempt < 2; attempt++) {
      try (var writer =
          TraceDirectoryWriter.createOrdered(directory, MANIFEST, TraceEncoding.NDJSON)) {
        for (int step = 0; step < EVENTS.size(); step++) {
          writer.accept(2 - step % 3, 1, step / 3, EVENTS.get(step));
        }
      }
    }
    List<Event> events = new ArrayList<>();
    assertThat(
            new TraceDirectoryReader(directory)
                .readByStep(
                    (node, incarnation, sequence, event) -> events.add(event), events::clear))
        .isTrue();
    assertThat(events).isEqualTo(EVENTS);
    // The loss of the very last step would leave no hole.
    String file = "CBA".charAt((EVENTS.size() - 2) % 3) + ".ndjson";
    editFile(file, text -> text.substring(0, text.length() - 5));
    var gapCount = new AtomicInteger();
    new TraceDirectoryReader(directory).readByStep(new TraceDigest(), gapCount::incrementAndGet);
    assertThat(gapCount).hasValue(1);
    editFile("B.ndjson", text -> text.replace("\"step\":1,", "\"step\":0,"));
    assertThat(new TraceDirectoryReader(directory).readByStep(new TraceDigest(), () -> {}))
        .isFalse();
  }

  @Test
  void keepsARecordedTrace() throws IOException {
    writeIncarnation(directory, TraceEncoding.NDJSON);
    assertThatThrownBy(
            () -> TraceDirectoryWriter.createOrdered(directory, MANIFEST, TraceEncoding.NDJSON))
        .hasMessageContaining("holds a recorded trace");
    var other = new TraceManifest(ProtocolProfile.JOINT_CONSENSUS, Configuration.EMPTY, true);
    assertThatThrownBy(
            () -> TraceDirectoryWriter.openForAppend(directory, other, TraceEncoding.NDJSON))
        .hasMessageContaining("another cluster");
    assertThat(readEvents(directory)).isEqualTo(EVENTS);
  }

  @Test
  void keepsAManifestThatDeclaresNoOrderedIds() throws IOException {
    var unordered = new TraceManifest(MANIFEST.profile(), MANIFEST.initialConfiguration(), false);
    TraceDirectoryWriter.openForAppend(directory, unordered, TraceEncoding.NDJSON).close();
    writeIncarnation(directory, TraceEncoding.NDJSON);
    assertThat(directory.resolve("manifest.json")).content().doesNotContain("ordered_message_ids");
    assertThat(new TraceDirectoryReader(directory).getManifest()).isEqualTo(unordered);
  }

  @ParameterizedTest
  @EnumSource
  void failsOnlyWithAFormatErrorOnRandomDamage(TraceEncoding encoding) throws IOException {
    writeIncarnation(directory, encoding);
    var random = new SplittableRandom(1);
    int errorCount = 0;
    for (int attempt = 0; attempt < 3000; attempt++) {
      Path file = directory.resolve(attempt % 4 == 0 ? "manifest.json" : "A" + encoding.extension);
      byte[] original = Files.readAllBytes(file);
      byte[] damaged = original.clone();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        int offset = random.nextInt(random.nextInt(8) == 0 ? 4 : damaged.length);
        damaged[offset] =
            random.nextBoolean()
                ? original[random.nextInt(original.length)]
                : (byte) (random.nextInt(2) * random.nextInt(256));
      }
      Files.write(file, damaged);
      try {
        readEvents(directory);
      } catch (TraceFormatException exception) {
        assertThat(exception).hasMessageMatching("(?s).*(manifest.json|A\\.\\w+):\\d+: .*");
        errorCount++;
      }
      Files.write(file, original);
    }
    assertThat(errorCount).isGreaterThan(2000);
  }

  /** Run with -Dcrashpoint.update=true to rewrite the published schema. */
  @Test
  void publishesTheSchemaOfTheCodec() throws IOException {
    Path file = Path.of(System.getProperty("crashpoint.root"), "docs", "trace.schema.json");
    String schema = JsonLineCodec.createSchema().toPrettyString() + "\n";
    if (Boolean.getBoolean("crashpoint.update")) {
      Files.writeString(file, schema);
    }
    assertThat(file).hasContent(schema);
  }
}
