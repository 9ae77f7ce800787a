package io.crashpoint.simulator.network;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.simulator.run.RunContext;
import java.util.function.LongSupplier;

/**
 * Limits the rate of a {@link Link} that repeats a large transfer without progress. A sender may
 * keep each copy on its heap until a timeout, and an unlimited link carries hundreds in that time.
 * Only the transfer is delayed, so the exchange that repeats it goes on, and a check judges it. It
 * counts TCP segments, and the chunks that a {@link ChunkMeter} has confirmed. See
 * journal/repeated-transfers.md.
 */
final class TransferPacer {
  private static final long FREE_BYTES = 100_000_000;

  /** In addition to one transfer for each group. */
  private static final int FREE_REPEAT_COUNT = 3;

  /** No delay exceeds one interval, so a receiver that answers each copy keeps its leader. */
  private static final int INTERVALS_PER_ELECTION_TIMEOUT = 2;

  private static final long BYTES_PER_INTERVAL = 16_000_000;

  /**
   * A library's timeout for a whole transfer may be too short for the paced rate, so pacing would
   * itself cause the repetition. A third of a wait's base timeout leaves it unpaced attempts.
   */
  private static final int MAX_PACED_ELECTION_TIMEOUTS = 100;

  /** The progress mark is too expensive for each TCP segment. */
  private static final long BYTES_PER_SAMPLE = 1 << 20;

  private final RunContext context;
  private final LongSupplier progressMark;
  private long lastProgressMark;
  private long sentBytes;
  private long sampledBytes;
  private long stateBytes;
  private boolean paced;
  private long pacingEndMicros;
  private double transferCount;
  private long busyUntilMicros;

  TransferPacer(RunContext context, LongSupplier progressMark) {
    this.context = context;
    this.progressMark = progressMark;
  }

  /**
   * Returns the time at which {@code byteCount} bytes that are sent at {@code sendMicros} leave.
   */
  long delayTransfer(long byteCount, long sendMicros) {
    if (paced && sendMicros >= pacingEndMicros) {
      renewCredit();
    }
    sentBytes += byteCount;
    if (sentBytes - sampledBytes >= BYTES_PER_SAMPLE) {
      long mark = progressMark.getAsLong();
      sentBytes = mark == lastProgressMark ? sentBytes : byteCount;
      sampledBytes = sentBytes;
      lastProgressMark = mark;
      stateBytes = context.getSetting(ClusterSettings.SNAPSHOT_BYTES) + context.getValueBytes();
      int freeTransferCount = FREE_REPEAT_COUNT + context.startedSteps().getGroupCount();
      if (!paced) {
        pacingEndMicros = sendMicros + context.getElectionTimeouts(MAX_PACED_ELECTION_TIMEOUTS);
      }
      paced = sentBytes > FREE_BYTES + freeTransferCount * stateBytes;
    }
    if (!paced) {
      return sendMicros;
    }

    transferCount += (double) byteCount / Math.max(stateBytes, BYTES_PER_INTERVAL);
    long intervalMicros = context.getElectionTimeouts(1) / INTERVALS_PER_ELECTION_TIMEOUT;
    long transmissionMicros =
        intervalMicros * Math.min(byteCount, BYTES_PER_INTERVAL) / BYTES_PER_INTERVAL;
    busyUntilMicros =
        Math.min(
            Math.max(busyUntilMicros, sendMicros) + transmissionMicros,
            sendMicros + intervalMicros);
    return busyUntilMicros;
  }

  /** Forgets the bytes sent so far, as progress does. */
  void renewCredit() {
    sentBytes = 0;
    sampledBytes = 0;
    paced = false;
  }

  /** Returns the paced transfers. A state below {@link #BYTES_PER_INTERVAL} is a part of one. */
  long getTransferCount() {
    return (long) transferCount;
  }
}
