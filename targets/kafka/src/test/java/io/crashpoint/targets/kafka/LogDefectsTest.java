package io.crashpoint.targets.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.LogEntry;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.LogOffsetMetadata;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.raft.ValidOffsetAndEpoch;
import org.apache.kafka.raft.VoterSet;
import org.apache.kafka.raft.internals.KRaftControlRecordStateMachine;
import org.apache.kafka.raft.internals.KafkaRaftMetrics;
import org.apache.kafka.raft.internals.RecordsIterator;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reproduces the storage defects in examples/findings/kafka.md on the real file system. Each test
 * asserts the defective behavior, so it fails on a release that fixes it.
 */
class LogDefectsTest {
  private static final long VOTERS = 0b111;

  private RealLog disk;

  @BeforeEach
  void openLog(@TempDir Path directory) throws IOException {
    disk = new RealLog(directory);
  }

  /** Ends an install at the call that uses {@code path}, as a process kill before it would. */
  private void interruptInstall(Path path) throws Throwable {
    RealLog.runWithBlockedPath(
        path,
        () ->
            assertThatThrownBy(disk.log::truncateToLatestSnapshot)
                .isInstanceOf(KafkaStorageException.class));
  }

  /** Replaces unsynced bytes with zeros, as a power loss that drops their sector does. */
  private static void writeZeros(Path file, long position, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(length), position);
    }
  }

  /** Appends three synced records and one unsynced one, and returns the latter's position. */
  private long appendUnsyncedTail(Path segment) throws IOException {
    disk.appendBatch(1, 3);
    disk.log.flush(false);
    long position = Files.size(segment);
    disk.appendBatch(1, 1);
    return position;
  }

  @Test
  void k1InterruptedInstallLeavesAHole() throws Throwable {
    disk.appendBatch(1, 7);
    disk.saveSnapshot(new OffsetAndEpoch(16, 1), VOTERS);
    interruptInstall(disk.getFile(0, ".log.deleted"));
    disk.reopenLog();
    disk.appendBatch(1, 1);

    // As the leader, this node serves a fetch from inside the hole with the records after it.
    assertThat(disk.log.validateOffsetAndEpoch(9, 1).kind())
        .isEqualTo(ValidOffsetAndEpoch.Kind.VALID);
    assertThat(
            disk.log
                .read(9, Isolation.UNCOMMITTED, 1000)
                .records
                .batches()
                .iterator()
                .next()
                .baseOffset())
        .isEqualTo(16);
  }

  @Test
  void k3IoErrorInRecoveryEmptiesTheLog() throws Throwable {
    disk.appendBatch(1, 5);
    disk.log.flush(false);
    // Recovery writes this file after it has read the segment.
    RealLog.runWithBlockedPath(disk.getFile(5, ".snapshot"), disk::reopenLog);

    assertThat(disk.log.endOffset().offset()).isZero();
    assertThat(disk.getFile(0, ".log")).isEmptyFile();
  }

  @Test
  void k5FailedRenameDeletesTheDestination(@TempDir Path directory) throws IOException {
    Path state = Files.writeString(directory.resolve("quorum-state"), "term and vote");
    // rename(2) refuses to replace a file with a directory, so the helper takes its fallback.
    Utils.atomicMoveWithFallback(
        Files.createDirectory(directory.resolve("quorum-state.tmp")), state);
    assertThat(state).as("the file was unlinked before the second rename").isDirectory();

    // A crash between those two calls leaves only the temporary file, which recovery ignores.
    Files.delete(state);
    FileQuorumStateStore store = new FileQuorumStateStore(state.toFile());
    store.writeElectionState(
        ElectionState.withVotedCandidate(3, Replicas.getKey(0), Set.of(0)),
        KRaftVersion.KRAFT_VERSION_1);
    Files.move(state, directory.resolve("quorum-state.tmp"));
    assertThat(store.readElectionState()).isEmpty();
  }

  @Test
  void k6TornBaseOffsetIsAccepted() throws IOException {
    Path segment = disk.getFile(0, ".log");
    writeZeros(segment, appendUnsyncedTail(segment), Long.BYTES);
    disk.reopenLog();

    assertThat(disk.log.endOffset().offset()).as("three records were synced").isEqualTo(1);
  }

  @Test
  void k6TornBaseOffsetInALaterSegmentPreventsRestart() throws IOException {
    disk.appendBatch(1, 2);
    disk.expireSegment();
    Path segment = disk.getFile(2, ".log");
    writeZeros(segment, appendUnsyncedTail(segment), Long.BYTES);

    assertThatThrownBy(disk::reopenLog).hasMessageContaining("Split operation is only permitted");
  }

  @Test
  void k7LostTailBeforeAnEmptySegmentHangsRecovery() throws IOException {
    long position = appendUnsyncedTail(disk.getFile(0, ".log"));
    disk.expireSegment();
    disk.appendBatch(1, 1);
    // The power fails before the next sync.
    Files.write(
        disk.getFile(0, ".log"),
        Arrays.copyOf(Files.readAllBytes(disk.getFile(0, ".log")), (int) position));
    Files.write(disk.getFile(4, ".log"), new byte[0]);
    disk.reopenLog();

    AtomicInteger callCount = new AtomicInteger();
    RaftLog limitedLog =
        (RaftLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RaftLog.class},
                (proxy, method, arguments) -> {
                  if (callCount.incrementAndGet() > 10_000) {
                    throw new IllegalStateException(
                        "no end after 10,000 calls on a log of 3 records");
                  }
                  return method.invoke(disk.log, arguments);
                });
    KRaftControlRecordStateMachine voters =
        new KRaftControlRecordStateMachine(
            VoterSet.empty(),
            limitedLog,
            RecordCodec.SERDE,
            1000,
            new LogContext(),
            new KafkaRaftMetrics(new Metrics(), "raft"),
            ignored -> {});

    assertThatThrownBy(voters::updateState).hasMessageContaining("no end after");
  }

  @Test
  void k8TornTailBeforeASegmentWithoutIndexPreventsRestart() throws IOException {
    Path segment = disk.getFile(0, ".log");
    writeZeros(segment, appendUnsyncedTail(segment), 20);
    // A roll or an install has created the next segment's log file, but not yet its index.
    Files.createFile(disk.getFile(4, ".log"));

    assertThatThrownBy(disk::reopenLog).isInstanceOf(CorruptRecordException.class);
  }

  @Test
  void k9InterruptedInstallOverALongerLogPreventsRestart() throws Throwable {
    disk.appendBatch(1, 8);
    disk.expireSegment();
    disk.appendBatch(1, 1);
    disk.saveSnapshot(new OffsetAndEpoch(7, 3), VOTERS);
    interruptInstall(disk.getFile(7, ".log"));

    assertThatThrownBy(disk::reopenLog).hasMessageContaining("Inconsistent snapshot state");
  }

  @Test
  void k17InterruptedTruncationLeavesAHole() throws Throwable {
    for (int segment = 0; segment < 3; segment++) {
      disk.expireSegment();
      disk.appendBatch(1, 2);
    }
    RealLog.runWithBlockedPath(
        disk.getFile(4, ".log.deleted"),
        () ->
            assertThatThrownBy(() -> disk.log.truncateTo(0))
                .isInstanceOf(KafkaStorageException.class));
    disk.reopenLog();

    assertThat(new ObservedLog(disk.log, claim -> {}, Configuration.EMPTY).readEntries())
        .map(LogEntry::index)
        .containsExactly(1L, 2L, 5L, 6L);
  }

  @Test
  void k11TruncationToTheSnapshotAfterARestartThrows() throws IOException {
    OffsetAndEpoch snapshot = new OffsetAndEpoch(4, 1);
    disk.appendBatch(1, 4);
    disk.appendBatch(1, 2);
    disk.log.updateHighWatermark(new LogOffsetMetadata(4));
    disk.saveSnapshot(snapshot, VOTERS);
    disk.log.deleteBeforeSnapshot(snapshot);
    List.copyOf(disk.backgroundTasks).forEach(Runnable::run);
    disk.reopenLog();
    disk.log.truncateTo(4);

    assertThatThrownBy(disk.log::lastFetchedEpoch)
        .hasMessageContaining("doesn't have a last fetch epoch");
  }

  @Test
  void k18FailedListingHidesTheLog() throws IOException {
    disk.appendBatch(1, 2);
    disk.expireSegment();
    disk.appendBatch(1, 3);
    disk.log.flush(false);
    disk.reopenLog(
        new File(disk.directory.toString()) {
          /** Returns what the JDK returns when opendir(3) fails. */
          @Override
          public File[] listFiles() {
            return null;
          }
        });

    assertThat(disk.log.endOffset().offset()).as("five records were synced").isEqualTo(2);
  }

  @Test
  void k19TruncatedEpochReturnsAfterARestart() throws IOException {
    disk.appendBatch(1, 2);
    disk.appendBatch(2, 1);
    // The process is killed before the background task saves the shortened list of epochs.
    disk.log.truncateTo(2);
    disk.appendBatch(1, 3);
    disk.log.flush(false);
    disk.reopenLog();

    assertThat(disk.log.lastFetchedEpoch()).as("every record has epoch 1").isEqualTo(2);
  }

  @Test
  void k21IteratorReadsPastTheEndOfItsSlice(@TempDir Path directory) throws IOException {
    try (FileRecords file = FileRecords.open(directory.resolve("records").toFile())) {
      int batchBytes = 0;
      for (int offset = 0; offset < 4; offset++) {
        batchBytes =
            file.append(
                MemoryRecords.withRecords(
                    offset, Compression.NONE, new SimpleRecord(new byte[100])));
      }
      List<Long> offsets = new ArrayList<>();
      try (RecordsIterator<byte[]> batches =
          new RecordsIterator<>(
              file.slice(0, 3 * batchBytes),
              RecordCodec.SERDE,
              BufferSupplier.NO_CACHING,
              2 * batchBytes,
              true,
              new LogContext())) {
        batches.forEachRemaining(batch -> offsets.add(batch.baseOffset()));
      }

      // The slice ends before offset 3.
      assertThat(offsets).containsExactly(0L, 1L, 2L, 3L);
    }
  }

  @Test
  void k24SnapshotOfTwoGibibytesCannotBeOpened() throws IOException {
    Path snapshot = disk.saveSnapshot(new OffsetAndEpoch(10, 1), VOTERS);
    // Only the file size is checked, so a sparse file replaces 2 GiB of records.
    assertThat(snapshot.toFile().setWritable(true)).isTrue();
    try (FileChannel channel = FileChannel.open(snapshot, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1), Integer.MAX_VALUE);
    }

    assertThatThrownBy(disk.log::maybeClean)
        .isInstanceOf(KafkaException.class)
        .hasMessageContaining("larger than the maximum allowed segment size");
    disk.reopenLog();
    assertThatThrownBy(disk.log::latestSnapshot)
        .isInstanceOf(KafkaException.class)
        .hasMessageContaining("larger than the maximum allowed segment size");
  }
}
