package io.crashpoint.simulator.network;

import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The capacity of one direction between two nodes, in bytes and in messages. It keeps order, loses
 * nothing, and knows nothing of a message but its size.
 *
 * <p>Messages are free while the slower of the two nodes progresses. After far more messages
 * without progress than the run's sizes explain, the link is saturated, and sends only one batch
 * per interval. A library that repeats a rejected request at once would otherwise fill each wait
 * with millions of events.
 */
final class Link {
  private static final int FREE_MESSAGE_COUNT = 50_000;

  /** An event of a library with threads costs tens of microseconds. */
  private static final int FREE_THREADED_MESSAGE_COUNT = 512;

  /** For each operation and each heartbeat interval. */
  private static final int FREE_MESSAGES_PER_ITEM = 4;

  private static final int FREE_MESSAGES_PER_CHUNK = 16;
  private static final int BATCHES_PER_ELECTION_TIMEOUT = 12;
  private static final int BATCH_SIZE = 32;

  /** In one election timeout without progress. Far below {@link #MAX_HELD_COUNT}. */
  static final int MAX_DUPLICATE_COUNT = 256;

  /** More messages push the oldest out, which bounds the delay and lets a storm show. */
  static final int MAX_HELD_COUNT = 2_048;

  /**
   * The size of a message.
   *
   * @param isBulk marks a part of a transfer, which may take longer than other messages
   * @param isMeasured marks such a part whose {@code byteCount} is more than an upper bound
   */
  record Size(long byteCount, boolean isBulk, boolean isMeasured) {
    Size(long byteCount, boolean isBulk) {
      this(byteCount, isBulk, /* isMeasured= */ isBulk);
    }
  }

  private record HeldMessage(Size size, long sendMicros, LongConsumer departure) {}

  private final RunContext context;
  private final EventQueue queue;
  private final LongSupplier progressMark;
  private final TransferPacer pacer;
  private final long bytesPerSecond;
  private final int freeCount;
  private final ArrayDeque<HeldMessage> held = new ArrayDeque<>(0);
  private long lastProgressMark;
  private long creditStartMicros;
  private long sentCount;
  private boolean batchScheduled;
  private long duplicateCount;
  private long duplicateProgressMark;
  private long duplicateWindowEndMicros;
  private long busyUntilMicros;
  private boolean backlogged;
  private long slowTransmissionEndMicros;

  /** {@code progressMark} changes whenever the slower node progresses. */
  Link(RunContext context, LongSupplier progressMark) {
    this.context = context;
    this.progressMark = progressMark;
    queue = context.queue();
    pacer = new TransferPacer(context, progressMark);
    bytesPerSecond = context.getSetting(EnvironmentSettings.BANDWIDTH);
    freeCount =
        context.target().getThreadMode() == ThreadMode.SIMULATED
            ? FREE_THREADED_MESSAGE_COUNT
            : FREE_MESSAGE_COUNT;
  }

  /** Passes {@code departure} the time at which the message's last byte leaves, now or later. */
  void sendMessage(Size size, long sendMicros, LongConsumer departure) {
    if (held.isEmpty() && takeCredit()) {
      departure.accept(transmitBytes(size, sendMicros));
      return;
    }
    held.add(new HeldMessage(size, sendMicros, departure));
    if (held.size() > MAX_HELD_COUNT) {
      releaseOldest();
    }
    scheduleBatch();
  }

  /**
   * Returns whether the network may duplicate one more message. Each duplicate starts another copy
   * of an endless exchange, and thousands of those would overflow a saturated link for ever.
   */
  boolean admitDuplicate() {
    long mark = progressMark.getAsLong();
    if (mark != duplicateProgressMark || queue.getNowMicros() >= duplicateWindowEndMicros) {
      duplicateProgressMark = mark;
      duplicateWindowEndMicros = queue.getNowMicros() + context.getElectionTimeouts(1);
      duplicateCount = 0;
    }
    return !batchScheduled && ++duplicateCount <= MAX_DUPLICATE_COUNT;
  }

  TransferPacer getPacer() {
    return pacer;
  }

  /** Makes messages free again, as progress does. */
  void renewCredit() {
    lastProgressMark = progressMark.getAsLong();
    creditStartMicros = queue.getNowMicros();
    sentCount = 0;
  }

  private boolean takeCredit() {
    if (sentCount >= freeCount && progressMark.getAsLong() != lastProgressMark) {
      renewCredit();
    }
    boolean available = sentCount < freeCount || sentCount - freeCount < countEarnedMessages();
    sentCount += available ? 1 : 0;
    return available;
  }

  private long countEarnedMessages() {
    long heartbeatCount =
        (queue.getNowMicros() - creditStartMicros)
            / context.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL);
    return FREE_MESSAGES_PER_ITEM * (heartbeatCount + context.startedSteps().countOperations())
        + FREE_MESSAGES_PER_CHUNK * context.countStateChunks();
  }

  private void scheduleBatch() {
    if (!batchScheduled && !held.isEmpty()) {
      batchScheduled = true;
      queue.scheduleAfter(
          context.getElectionTimeouts(1) / BATCHES_PER_ELECTION_TIMEOUT, this::releaseBatch);
    }
  }

  private void releaseBatch() {
    for (int count = 0; !held.isEmpty() && (count < BATCH_SIZE || takeCredit()); count++) {
      releaseOldest();
    }
    batchScheduled = false;
    scheduleBatch();
  }

  private void releaseOldest() {
    HeldMessage message = held.remove();
    long startMicros = Math.max(message.sendMicros(), queue.getNowMicros());
    message.departure().accept(transmitBytes(message.size(), startMicros));
  }

  /** Applies only the limits on bytes. Returns the time at which the last byte leaves. */
  long transmitBytes(Size size, long sendMicros) {
    long startMicros =
        size.isMeasured() ? pacer.delayTransfer(size.byteCount(), sendMicros) : sendMicros;
    if (bytesPerSecond == 0) {
      return startMicros;
    }
    long transmissionMicros = size.byteCount() * ValueType.SECOND / bytesPerSecond;
    long heartbeatMicros = context.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL);
    // Half an election timeout can delay heartbeats until an election starts. Heartbeats that each
    // take a heartbeat interval leave no capacity for other messages.
    backlogged =
        (backlogged && busyUntilMicros > startMicros)
            || transmissionMicros > Math.max(context.getElectionTimeouts(1) / 2, heartbeatMicros)
            || (!size.isBulk() && transmissionMicros >= heartbeatMicros);
    busyUntilMicros = Math.max(busyUntilMicros, startMicros) + transmissionMicros;
    if (backlogged) {
      slowTransmissionEndMicros = busyUntilMicros;
    }
    return busyUntilMicros;
  }

  /**
   * Returns when the queue behind the last transmission that is too slow for a stable leader is
   * empty, or 0.
   */
  long getSlowTransmissionEndMicros() {
    return slowTransmissionEndMicros;
  }
}
