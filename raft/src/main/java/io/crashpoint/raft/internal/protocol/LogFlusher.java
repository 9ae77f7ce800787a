package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.internal.log.EntryBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Hands appended entries to the write-ahead log and tracks how much of the log is durable. Entries
 * that arrive during a sync share the next one.
 */
final class LogFlusher {
  /** A write in progress. A truncation lowers the index that its completion will vouch for. */
  private static final class PendingWrite {
    long lastIndex;

    PendingWrite(long lastIndex) {
      this.lastIndex = lastIndex;
    }
  }

  private final NodeContext context;
  private final EntryBuffer entries;
  private final Runnable onDurable;
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final Runnable writeCallback;
  private long submittedIndex;
  private long durableIndex;

  LogFlusher(NodeContext context, EntryBuffer entries, Runnable onDurable) {
    this.context = context;
    this.entries = entries;
    this.onDurable = onDurable;
    writeCallback = context.wrapForProtocol(this::finishWrite);
  }

  long getDurableIndex() {
    return durableIndex;
  }

  /** Records that storage holds exactly the entries in memory. No write may be pending. */
  void markAllDurable() {
    submittedIndex = entries.getLastIndex();
    durableIndex = submittedIndex;
  }

  /** Starts a write, unless one is pending; its completion starts the next. */
  void flushEntries() {
    if (pendingWrites.isEmpty()) {
      submitEntries();
    }
  }

  /** Runs {@code task} once the present log and the present hard state are durable. */
  void runWhenDurable(Runnable task) {
    submitEntries();
    context.executors().getLogQueue().submitSteps(context.wrapForProtocol(task)::run);
  }

  void truncateSuffix(long lastIndex) {
    durableIndex = Math.min(durableIndex, lastIndex);
    for (PendingWrite write : pendingWrites) {
      write.lastIndex = Math.min(write.lastIndex, lastIndex);
    }
    if (submittedIndex > lastIndex) {
      submittedIndex = lastIndex;
      context.storage().getLog().truncateSuffix(lastIndex);
    }
  }

  private void submitEntries() {
    long lastIndex = entries.getLastIndex();
    if (submittedIndex < lastIndex) {
      List<LogEntry> batch = entries.copyEntries(submittedIndex + 1, lastIndex);
      context
          .storage()
          .getLog()
          .appendEntries(batch, entries.getTerm(submittedIndex), writeCallback);
      pendingWrites.addLast(new PendingWrite(lastIndex));
      submittedIndex = lastIndex;
    }
  }

  private void finishWrite() {
    long lastIndex = pendingWrites.removeFirst().lastIndex;
    if (lastIndex > durableIndex) {
      durableIndex = lastIndex;
      context.listener().onLogDurable(lastIndex, entries.getTerm(lastIndex));
      onDurable.run();
    }
    flushEntries();
  }
}
