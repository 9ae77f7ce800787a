package io.crashpoint.fleet.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.ledger.message.CompletionOutcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's own record of one attempt and of the ledger's answer: a line of its acknowledgement
 * log.
 *
 * @param digest that of the result; 0 for a merge or a failure
 * @param startedAtMillis when the worker started to execute the task, on its own clock
 * @param elapsedMillis how long that took
 * @param cpuMillis the attempt's share of the executor JVM's CPU time
 */
public record Acknowledgement(
    int version,
    String campaignId,
    long taskId,
    long digest,
    CompletionOutcome outcome,
    long startedAtMillis,
    long elapsedMillis,
    long cpuMillis,
    long answeredAtMillis) {
  public static final int FORMAT_VERSION = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Acknowledgement.class);
  private static final String RECORD_START = "{\"version\":";

  /** A record has one opening brace. A power loss may leave zeros in the place of records. */
  private static final Pattern RECORD_BOUNDARY = Pattern.compile("\\x00+|(?=\\{)");

  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /**
   * Passes each line of {@code file} to {@code consumer}; throws {@link IllegalArgumentException}
   * for a malformed one. A line that a full disk or a crash has cut short is skipped with a
   * warning.
   */
  public static void readLog(Path file, Consumer<Acknowledgement> consumer) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      long lineNumber = 1;
      for (String line = reader.readLine(); line != null; line = reader.readLine(), lineNumber++) {
        String text = line.replace("\uFEFF", "");
        try {
          // Releases up to 0.3.0 appended the next record to a line that was cut short.
          for (String record : RECORD_BOUNDARY.split(text, -1)) {
            if (isTruncated(record.strip())) {
              LOG.warn("{}:{}: skipping a record that is cut short", file, lineNumber);
            } else if (!record.isBlank()) {
              consumer.accept(parseLine(record));
            }
          }
        } catch (IOException exception) {
          throw new IllegalArgumentException(
              file + ":" + lineNumber + ": not an acknowledgement: " + exception.getMessage(),
              exception);
        }
      }
    }
  }

  private static boolean isTruncated(String record) {
    return !record.isEmpty()
        && !record.contains("}")
        && (record.startsWith(RECORD_START) || RECORD_START.startsWith(record));
  }

  private static Acknowledgement parseLine(String line) throws IOException {
    JsonNode json = MAPPER.readTree(line);
    int version = json.path("version").asInt();
    if (version == 1 && json instanceof ObjectNode batch) {
      // In a migrated ledger, a batch is the task that has its first run's id.
      batch.set("task_id", batch.remove("first_run_id"));
      batch.remove("run_count");
      if (batch.path("outcome").asText().equals("RETRIED")) {
        batch.put("outcome", CompletionOutcome.FAILED.name());
      }
    } else if (version != FORMAT_VERSION) {
      throw new IOException(
          "the line has version " + version + ", expected 1 or " + FORMAT_VERSION);
    }
    return MAPPER.treeToValue(json, Acknowledgement.class);
  }

  public void appendLine(Path file) throws IOException {
    try (OutputStream output =
        Channels.newOutputStream(
            Files.newByteChannel(
                file,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
                PosixFilePermissions.asFileAttribute(
                    PosixFilePermissions.fromString("rw-------"))))) {
      output.write(
          ((endsInsideLine(file) ? "\n" : "") + MAPPER.writeValueAsString(this) + "\n")
              .getBytes(StandardCharsets.UTF_8));
    }
  }

  private static boolean endsInsideLine(Path file) throws IOException {
    long size = Files.size(file);
    if (size == 0) {
      return false;
    }
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(size - 1);
      return input.read() != '\n';
    }
  }
}
