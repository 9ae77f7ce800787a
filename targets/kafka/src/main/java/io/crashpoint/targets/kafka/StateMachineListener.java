package io.crashpoint.targets.kafka;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.SnapshotSink;
import io.crashpoint.target.SnapshotSource;
import io.crashpoint.target.TaskExecutor;
import io.crashpoint.trace.Event;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.apache.kafka.raft.Batch;
import org.apache.kafka.raft.BatchReader;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.apache.kafka.raft.RaftClient;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.SnapshotReader;
import org.apache.kafka.snapshot.SnapshotWriter;
import org.apache.kafka.snapshot.Snapshots;

/**
 * Stands for Kafka's metadata loader and snapshot emitter: it applies batches and writes snapshots,
 * each on an executor of its own.
 */
final class StateMachineListener implements RaftClient.Listener<byte[]> {
  private static final int SNAPSHOT_RECORD_BYTES = 64 * 1024;
  private static final int RECORDS_PER_TASK = 64;

  private final NodeEnvironment environment;
  private final RaftClient<byte[]> client;
  private final ObservedLog log;
  private final GrowingBufferPool bufferPool;
  private final Executor applyExecutor;
  private final TaskExecutor snapshotExecutor;

  /** Keyed by the end offset of the proposal's record, and its epoch. */
  private final Map<OffsetAndEpoch, OperationCallback> proposals = new LinkedHashMap<>();

  private OffsetAndEpoch applied = Snapshots.BOOTSTRAP_SNAPSHOT_ID;
  private long appliedTimestamp;
  private long snapshotOffset;
  private boolean writingSnapshot;

  StateMachineListener(
      NodeEnvironment environment,
      RaftClient<byte[]> client,
      ObservedLog log,
      GrowingBufferPool bufferPool) {
    this.bufferPool = bufferPool;
    this.environment = environment;
    this.client = client;
    this.log = log;
    applyExecutor =
        environment.getSettings().isLibraryEnabled(KafkaSettings.APPLY_IN_LISTENER)
            ? Runnable::run
            : environment.createBackgroundExecutor("apply");
    snapshotExecutor = environment.createBackgroundExecutor("snapshot");
  }

  void proposeCommand(int epoch, byte[] command, OperationCallback callback) {
    long offset = client.prepareAppend(epoch, List.of(command));
    proposals.put(new OffsetAndEpoch(offset + 1, epoch), callback);
    client.schedulePreparedAppend();
  }

  @Override
  public void handleCommit(BatchReader<byte[]> reader) {
    applyExecutor.execute(
        () -> {
          try (reader) {
            reader.forEachRemaining(this::applyBatch);
          }
          int interval = environment.getSettings().snapshotIntervalEntries();
          if (interval > 0 && applied.offset() - snapshotOffset >= interval) {
            startSnapshot();
          }
        });
  }

  @Override
  public void handleLoadSnapshot(SnapshotReader<byte[]> reader) {
    applyExecutor.execute(() -> loadSnapshot(reader));
  }

  @Override
  public void handleLoadBootstrap(SnapshotReader<byte[]> reader) {
    reader.close();
  }

  @Override
  public void handleLeaderChange(LeaderAndEpoch leader) {
    applyExecutor.execute(
        () -> {
          List<OffsetAndEpoch> stale =
              proposals.keySet().stream().filter(id -> id.epoch() < leader.epoch()).toList();
          stale.forEach(id -> Objects.requireNonNull(proposals.remove(id)).onFailure());
        });
  }

  /** Restores the state machine, unless recovery has just restored it from the same snapshot. */
  void loadSnapshot(SnapshotReader<byte[]> reader) {
    try (reader) {
      if (!reader.snapshotId().equals(applied)) {
        SnapshotSink sink = environment.getStateMachine().beginRestore();
        reader.forEachRemaining(
            batch -> batch.forEach(record -> sink.writeBytes(ByteBuffer.wrap(record))));
        sink.finishRestore();
        applied = reader.snapshotId();
        snapshotOffset = applied.offset();
      }
    }
  }

  void requestSnapshot() {
    applyExecutor.execute(this::startSnapshot);
  }

  private void applyBatch(Batch<byte[]> batch) {
    long index = batch.baseOffset();
    for (byte[] command : batch) {
      environment.getStateMachine().applyCommand(++index, command);
      OperationCallback callback = proposals.remove(new OffsetAndEpoch(index, batch.epoch()));
      if (callback != null) {
        callback.onSuccess(index);
      }
    }
    applied = new OffsetAndEpoch(batch.lastOffset() + 1, batch.epoch());
    appliedTimestamp = batch.appendTimestamp();
  }

  private void startSnapshot() {
    if (writingSnapshot || applied.offset() == snapshotOffset) {
      return;
    }
    snapshotOffset = applied.offset();
    client
        .createSnapshot(applied, appliedTimestamp)
        .ifPresent(
            writer -> {
              writingSnapshot = true;
              SnapshotSource source = environment.getStateMachine().captureSnapshot();
              snapshotExecutor.execute(
                  () -> continueSnapshot(source, source.getTotalBytes(), writer));
            });
  }

  private void continueSnapshot(
      SnapshotSource source, long remainingBytes, SnapshotWriter<byte[]> writer) {
    long remaining = remainingBytes;
    for (int count = 0; count < RECORDS_PER_TASK && remaining > 0; count++) {
      bufferPool.setExpectedBytes(remaining);
      byte[] record = new byte[(int) Math.min(remaining, SNAPSHOT_RECORD_BYTES)];
      remaining -= source.readBytes(ByteBuffer.wrap(record));
      writer.append(List.of(record));
    }
    bufferPool.setExpectedBytes(0);
    long nextRemainingBytes = remaining;
    snapshotExecutor.execute(
        remaining > 0
            ? () -> continueSnapshot(source, nextRemainingBytes, writer)
            : () -> finishSnapshot(writer));
  }

  private void finishSnapshot(SnapshotWriter<byte[]> writer) {
    try (writer) {
      writer.freeze();
    }
    writingSnapshot = false;
    environment
        .getObserver()
        .reportClaim(new Event.SnapshotSaved(log.readSnapshotMetadata(writer.snapshotId())));
    // The client makes this call once a minute, which is longer than most runs.
    environment.getProtocolExecutor().execute(log::maybeClean);
  }
}
