package io.crashpoint.simulator.restore;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.run.RunContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads an online backup in blocks, between which its node runs on. */
final class BackupDownload {
  private static final int BLOCK_COUNT = 8;
  private static final int MIN_BLOCK_BYTES = 512;
  private static final int OPEN_ELECTION_TIMEOUTS = 8;

  private final RunContext context;
  private final Replica replica;
  private final long intervalMicros;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private @Nullable InputStream stream;
  private boolean ended;
  private boolean complete;
  private @Nullable IOException readFailure;

  BackupDownload(RunContext context, Replica replica, long intervalMicros) {
    this.intervalMicros = intervalMicros;
    this.context = context;
    this.replica = replica;
  }

  /** Returns the bytes that were read before the stream or its node ended; null if none opened. */
  byte @Nullable [] downloadBackup() {
    replica.submitCall(
        node -> node.openBackup().whenComplete((opened, failure) -> handleReply(opened)));
    context
        .queue()
        .runUntil(
            () -> stream != null || hasEnded(),
            context.getElectionTimeouts(OPEN_ELECTION_TIMEOUTS) + context.getSnapshotTimeMicros());
    if (stream != null) {
      context.queue().runUntil(this::hasEnded, context.getLivenessBoundMicros());
    }
    ended = true;
    return stream == null ? null : bytes.toByteArray();
  }

  /** Returns whether the stream was read to its end. */
  boolean isComplete() {
    return complete;
  }

  @Nullable IOException getReadFailure() {
    return readFailure;
  }

  private boolean hasEnded() {
    return ended || !replica.isAlive();
  }

  private void handleReply(@Nullable InputStream opened) {
    stream = opened;
    if (opened == null) {
      ended = true;
    } else {
      scheduleRead(opened);
    }
  }

  private void scheduleRead(InputStream input) {
    context
        .queue()
        .scheduleAfter(intervalMicros, () -> replica.submitCall(node -> readBlock(input)));
  }

  private void readBlock(InputStream input) {
    long stateBytes = context.getSetting(ClusterSettings.SNAPSHOT_BYTES) + context.getValueBytes();
    int blockBytes = (int) Math.max(MIN_BLOCK_BYTES, stateBytes / BLOCK_COUNT);
    try {
      if (!ended) {
        byte[] block = input.readNBytes(blockBytes);
        bytes.writeBytes(block);
        complete = block.length < blockBytes;
        ended = complete;
      }
    } catch (IOException exception) {
      readFailure = exception;
      ended = true;
    }
    if (ended) {
      closeStream(input);
    } else {
      scheduleRead(input);
    }
  }

  private void closeStream(InputStream input) {
    try {
      input.close();
    } catch (IOException exception) {
      replica.writeLog("cannot close a backup: " + exception + "\n");
    }
  }
}
