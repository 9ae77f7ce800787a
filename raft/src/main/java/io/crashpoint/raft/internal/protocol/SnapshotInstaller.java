package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.Message;
import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.raft.internal.TaskQueue;
import io.crashpoint.raft.internal.storage.SnapshotReader;
import io.crashpoint.raft.internal.storage.SnapshotStore;
import io.crashpoint.raft.internal.storage.SnapshotWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Receives the leader's snapshot and replaces the history with it. The order is:
 *
 * <ol>
 *   <li>Write the chunks to a temporary file and sync it. A crash leaves the old history.
 *   <li>Freeze the log, and wait until it and the term are durable.
 *   <li>Publish the snapshot. Once the rename is durable, a crash leaves the new history, because
 *       recovery resets a log that does not contain the snapshot's last entry.
 *   <li>Reset the log.
 *   <li>Switch the state in memory, acknowledge, and restore the state machine.
 * </ol>
 *
 * <p>A snapshot whose last entry the log contains is not installed: the entries after it may have
 * been acknowledged, and the state machine can reach the same state from the log.
 */
final class SnapshotInstaller {
  private static final class Transfer {
    final SnapshotMetadata metadata;
    final SnapshotWriter writer;
    final Follower follower;
    long nextOffset;
    boolean writing;

    Transfer(SnapshotMetadata metadata, SnapshotWriter writer, Follower follower) {
      this.metadata = metadata;
      this.writer = writer;
      this.follower = follower;
    }
  }

  private final NodeContext context;
  private final RaftLog log;
  private final Applier applier;
  private final SnapshotStore store;
  private final Runnable onInstalled;
  private @Nullable Transfer currentTransfer;
  private boolean installing;

  SnapshotInstaller(Replica replica, Runnable onInstalled) {
    this.onInstalled = onInstalled;
    context = replica.context();
    log = replica.log();
    applier = replica.applier();
    store = context.storage().getSnapshots();
  }

  /** Returns whether the log is frozen: the node must not append, vote or campaign. */
  boolean isInstalling() {
    return installing;
  }

  /** Drops a transfer that has not reached its install. Another leader's file may differ. */
  void discardTransfer() {
    if (currentTransfer != null) {
      store.discardSnapshot(currentTransfer.writer);
      currentTransfer = null;
    }
  }

  void handleChunk(Follower follower, Message.SnapshotChunk chunk) {
    SnapshotMetadata metadata = chunk.metadata();
    if (skipIfContained(follower, metadata)) {
      return;
    }
    if (currentTransfer != null && currentTransfer.writing) {
      // A disk that hangs must not collect a chunk of each newer snapshot in its queue.
      return;
    }
    if (chunk.offset() == 0
        && (currentTransfer == null || currentTransfer.metadata.index() < metadata.index())) {
      discardTransfer();
      currentTransfer = new Transfer(metadata, store.createInstallWriter(metadata), follower);
    }
    Transfer transfer = currentTransfer;
    if (transfer == null || transfer.metadata.index() != metadata.index()) {
      follower.requestChunk(metadata.index(), 0);
      return;
    }
    if (chunk.offset() != transfer.nextOffset) {
      follower.requestChunk(metadata.index(), transfer.nextOffset);
    } else {
      writeChunk(transfer, chunk);
    }
  }

  private boolean skipIfContained(Follower follower, SnapshotMetadata metadata) {
    if (!log.containsEntry(metadata.index(), metadata.term())) {
      return false;
    }
    if (currentTransfer != null && currentTransfer.metadata.index() <= metadata.index()) {
      discardTransfer();
    }
    follower.acceptSnapshot(metadata.index());
    return true;
  }

  private void writeChunk(Transfer transfer, Message.SnapshotChunk chunk) {
    transfer.writing = true;
    transfer.nextOffset = chunk.offset() + chunk.data().length;
    TaskQueue queue = context.executors().getSnapshotQueue();
    queue.submitSteps(
        () -> {
          transfer.writer.appendBlock(ByteBuffer.wrap(chunk.data()), chunk.checksum());
          if (!chunk.last()) {
            context.executors().runOnProtocol(() -> requestNextChunk(transfer));
          }
        });
    if (chunk.last()) {
      store.finishSnapshot(transfer.writer, context.wrapForProtocol(() -> freezeLog(transfer)));
    }
  }

  private void requestNextChunk(Transfer transfer) {
    transfer.writing = false;
    if (transfer == currentTransfer) {
      transfer.follower.requestChunk(transfer.metadata.index(), transfer.nextOffset);
    }
  }

  private void freezeLog(Transfer transfer) {
    // A delayed append request may have extended the log since the last chunk arrived.
    if (transfer != currentTransfer || skipIfContained(transfer.follower, transfer.metadata)) {
      return;
    }
    currentTransfer = null;
    installing = true;
    log.runWhenDurable(() -> publishSnapshot(transfer));
  }

  private void publishSnapshot(Transfer transfer) {
    context.listener().onInstallStarted(transfer.metadata);
    store.publishSnapshot(
        transfer.writer, () -> resetLog(transfer, store.openSnapshot(transfer.metadata.index())));
  }

  /** Runs on the snapshot executor. */
  private void resetLog(Transfer transfer, SnapshotReader reader) {
    SnapshotMetadata metadata = transfer.metadata;
    Runnable onDurable = context.wrapForProtocol(() -> finishInstall(transfer, reader));
    context.storage().getLog().resetLog(metadata.index(), metadata.term(), onDurable);
  }

  private void finishInstall(Transfer transfer, SnapshotReader reader) {
    installing = false;
    log.replaceHistory(transfer.metadata);
    applier.restoreSnapshot(reader, () -> {});
    store.deleteSnapshotsBefore(transfer.metadata.index());
    transfer.follower.acceptSnapshot(transfer.metadata.index());
    onInstalled.run();
  }
}
