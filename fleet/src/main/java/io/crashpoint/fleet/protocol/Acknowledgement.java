package io.crashpoint.fleet.protocol;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.CompletionOutcome;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * A worker's own record of the ledger's answer to one batch: a line of its acknowledgement log.
 *
 * @param digest see {@link Completion#computeDigest}
 * @param startedAtMillis when the worker started to execute the batch, on its own clock
 * @param elapsedMillis how long that took
 */
public record Acknowledgement(
    int version,
    String campaignId,
    long firstRunId,
    int runCount,
    long digest,
    CompletionOutcome outcome,
    long startedAtMillis,
    long elapsedMillis,
    long answeredAtMillis) {
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  public static Acknowledgement createEntry(
      Completion completed, CompletionOutcome outcome, long startedAtMillis, long elapsedMillis) {
    Batch batch = completed.batch();
    return new Acknowledgement(
        FORMAT_VERSION,
        batch.campaignId(),
        batch.firstRunId(),
        batch.runCount(),
        completed.digest(),
        outcome,
        startedAtMillis,
        elapsedMillis,
        System.currentTimeMillis());
  }

  public static Acknowledgement parseLine(String line) throws IOException {
    Acknowledgement acknowledgement = MAPPER.readValue(line, Acknowledgement.class);
    if (acknowledgement.version() != FORMAT_VERSION) {
      throw new IOException(
          "the line has version " + acknowledgement.version() + ", expected " + FORMAT_VERSION);
    }
    return acknowledgement;
  }

  public void appendLine(Path file) throws IOException {
    try (OutputStream output =
        Channels.newOutputStream(
            Files.newByteChannel(
                file,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
                PosixFilePermissions.asFileAttribute(
                    PosixFilePermissions.fromString("rw-------"))))) {
      output.write((MAPPER.writeValueAsString(this) + "\n").getBytes(StandardCharsets.UTF_8));
    }
  }
}
