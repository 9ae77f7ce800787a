package io.crashpoint.fleet.worker;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.Codec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps executed batches on disk until the ledger has answered, so that a restart need not repeat
 * them. They can be recomputed: files are not synced, a damaged one fails its checksum and is
 * dropped, and a full disk only turns the spool off.
 */
final class Spool {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

  private final Path directory;
  private final AtomicBoolean failing = new AtomicBoolean();

  Spool(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  List<ExecutedBatch> loadBatches() throws IOException {
    List<ExecutedBatch> batches = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        try (InputStream input = new InflaterInputStream(Files.newInputStream(file))) {
          batches.add(Codec.decodeValue(input.readAllBytes(), ExecutedBatch.class));
        } catch (IOException | IllegalArgumentException exception) {
          LOG.warn("dropping the damaged spool file {}: {}", file, exception.toString());
          Files.delete(file);
        }
      }
    }
    return batches;
  }

  void saveBatch(ExecutedBatch executed) {
    Deflater checksumOnly = new Deflater(Deflater.NO_COMPRESSION);
    try (OutputStream output =
        new DeflaterOutputStream(
            Files.newOutputStream(locateFile(executed.getBatch())), checksumOnly, 1 << 16)) {
      output.write(Codec.encodeValue(executed));
    } catch (IOException exception) {
      reportFailure(exception);
    } finally {
      checksumOnly.end();
    }
  }

  void deleteBatch(Batch batch) {
    try {
      Files.deleteIfExists(locateFile(batch));
    } catch (IOException exception) {
      reportFailure(exception);
    }
  }

  private void reportFailure(IOException exception) {
    if (!failing.getAndSet(true)) {
      LOG.warn(
          "cannot write to {}, so results are kept in memory only: {}",
          directory,
          exception.toString());
    }
  }

  private Path locateFile(Batch batch) {
    return directory.resolve(
        CoordinatorClient.checkCampaignId(batch.campaignId()) + "-" + batch.firstRunId());
  }
}
