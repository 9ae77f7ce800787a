package io.crashpoint.targets.kafka;

import io.crashpoint.target.TaskExecutor;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.raft.MetadataLogConfig;
import org.apache.kafka.raft.internals.KafkaRaftLog;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.RecordsSnapshotWriter;
import org.apache.kafka.snapshot.SnapshotWriter;
import org.apache.kafka.snapshot.Snapshots;
import org.junit.jupiter.api.function.Executable;

/** Kafka's log in a real directory, with no simulator and no rewritten class. */
final class RealLog {
  final Path directory;
  final ManualTime time = new ManualTime();
  final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  KafkaRaftLog log;

  static final class ManualTime implements Time {
    private long nowMillis = 1_000_000;

    @Override
    public long milliseconds() {
      return nowMillis;
    }

    @Override
    public long nanoseconds() {
      return nowMillis * 1_000_000;
    }

    @Override
    public void sleep(long millis) {
      nowMillis += millis;
    }
  }

  RealLog(Path parent) throws IOException {
    directory = Files.createDirectories(parent.resolve("__cluster_metadata-0"));
    reopenLog();
  }

  /** Abandons the open log and its tasks, as a process kill does, and recovers from the files. */
  void reopenLog() throws IOException {
    reopenLog(directory.toFile());
  }

  void reopenLog(File logDirectory) throws IOException {
    backgroundTasks.clear();
    TaskExecutor executor =
        new TaskExecutor() {
          @Override
          public void execute(Runnable task) {
            backgroundTasks.add(task);
          }

          @Override
          public void schedule(Runnable task, long delayMillis) {
            execute(task);
          }
        };
    Map<String, Object> properties =
        Map.of(MetadataLogConfig.METADATA_LOG_SEGMENT_MILLIS_CONFIG, 60_000);
    log =
        KafkaRaftLog.createLog(
            new TopicPartition("__cluster_metadata", 0),
            Uuid.METADATA_TOPIC_ID,
            logDirectory,
            time,
            new LogScheduler(executor),
            new MetadataLogConfig(new AbstractConfig(MetadataLogConfig.CONFIG_DEF, properties)),
            1);
  }

  /** Returns a batch of {@code count} records that starts at {@code offset}. */
  MemoryRecords createBatch(long offset, int epoch, int count) {
    SimpleRecord[] records = new SimpleRecord[count];
    Arrays.fill(records, new SimpleRecord(time.milliseconds(), new byte[] {1}));
    return MemoryRecords.withRecords(offset, Compression.NONE, epoch, records);
  }

  void appendBatch(int epoch, int count) {
    log.appendAsFollower(createBatch(log.endOffset().offset(), epoch, count), epoch);
  }

  /** Makes the next append start a new segment. */
  void expireSegment() {
    time.sleep(100_000);
  }

  /** Saves a snapshot as a finished download does, and returns its file. */
  Path saveSnapshot(OffsetAndEpoch id, long voters) {
    try (SnapshotWriter<byte[]> writer =
        new RecordsSnapshotWriter.Builder()
            .setRawSnapshotWriter(log.createNewSnapshotUnchecked(id).orElseThrow())
            .setVoterSet(Optional.of(Replicas.toVoterSet(voters)))
            .build(RecordCodec.SERDE)) {
      writer.freeze();
    }
    return Snapshots.snapshotPath(directory, id);
  }

  Path getFile(long offset, String suffix) {
    return directory.resolve(String.format(Locale.ROOT, "%020d%s", offset, suffix));
  }

  /** Makes every call that would create or replace {@code path} fail while {@code action} runs. */
  static void runWithBlockedPath(Path path, Executable action) throws Throwable {
    Path child = Files.createDirectories(path.resolve("child"));
    action.execute();
    Files.delete(child);
    Files.delete(path);
  }
}
