package io.crashpoint.fleet.worker;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.TaskKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The completions that the ledger has not answered, oldest first. Results are also kept on disk, so
 * that a restart need not repeat their tasks. They can be recomputed: files are not synced, a
 * damaged one fails its checksum and is dropped, and a full disk leaves them in memory only.
 */
final class Spool {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
  private static final int MAX_COMPLETION_BYTES = CoordinatorClient.MAX_REQUEST_BYTES / 2;
  private static final int BYTES_PER_REQUEST = 4 << 20;

  private record Entry(ExecutedTask executed, int byteCount) {}

  private final Path directory;
  private final Map<TaskKey, Entry> entries = new LinkedHashMap<>();
  private boolean failing;

  /** Loads the results that an earlier process has left in {@code directory}. */
  Spool(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        try {
          byte[] encoded = ChecksumFiles.readFile(file);
          ExecutedTask executed = Codec.decodeValue(encoded, ExecutedTask.class);
          entries.put(executed.getKey(), new Entry(executed, encoded.length));
        } catch (IOException | IllegalArgumentException exception) {
          LOG.warn("dropping the damaged spool file {}: {}", file, exception.toString());
          Files.delete(file);
        }
      }
    }
  }

  /** A completion that is too large for a request becomes a failure. */
  void addTask(ExecutedTask executed) {
    byte[] encoded = Codec.encodeValue(executed);
    if (encoded.length > MAX_COMPLETION_BYTES) {
      String message =
          "the result has "
              + encoded.length
              + " bytes, but a fleet accepts at most "
              + MAX_COMPLETION_BYTES;
      addFailure(executed, message);
      return;
    }
    entries.put(executed.getKey(), new Entry(executed, encoded.length));
    try {
      ChecksumFiles.writeFile(locateFile(executed.getKey()), encoded);
    } catch (IOException exception) {
      reportFailure(exception);
    }
  }

  /** Replaces the completion of {@code key} by a failure with {@code message}. */
  void discardResult(TaskKey key, String message) {
    addFailure(Objects.requireNonNull(entries.get(key)).executed(), message);
  }

  private void addFailure(ExecutedTask executed, String message) {
    addTask(
        new ExecutedTask(
            Completion.createFailure(executed.completion().lease(), message, "")
                .withCpuMillis(executed.cpuMillis()),
            executed.startedAtMillis(),
            executed.elapsedMillis(),
            executed.cpuMillis()));
  }

  boolean containsTask(TaskKey key) {
    return entries.containsKey(key);
  }

  List<ExecutedTask> listTasks() {
    return entries.values().stream().map(Entry::executed).toList();
  }

  /** Returns how many of {@link #listTasks} the next request carries. */
  int countSendableTasks() {
    int count = 0;
    long byteCount = 0;
    for (Entry entry : entries.values()) {
      count += byteCount < BYTES_PER_REQUEST ? 1 : 0;
      byteCount += entry.byteCount();
    }
    return count;
  }

  void removeTask(TaskKey key) {
    entries.remove(key);
    try {
      Files.deleteIfExists(locateFile(key));
    } catch (IOException exception) {
      reportFailure(exception);
    }
  }

  private void reportFailure(IOException exception) {
    if (!failing) {
      failing = true;
      LOG.warn(
          "cannot write to {}, so results are kept in memory only: {}",
          directory,
          exception.toString());
    }
  }

  private Path locateFile(TaskKey key) {
    return directory.resolve(key.campaignId() + "-" + key.taskId());
  }
}
