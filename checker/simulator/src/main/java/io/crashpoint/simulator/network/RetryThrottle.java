package io.crashpoint.simulator.network;

import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.simulator.run.RunContext;

/**
 * Slows the network down while nodes only exchange messages. A library that repeats a rejected
 * request at once would otherwise fill each wait with a million events, and an event of a library
 * with threads costs tens of microseconds.
 */
public final class RetryThrottle {
  private static final int FREE_MESSAGE_COUNT = 50_000;
  private static final int FREE_THREADED_MESSAGE_COUNT = 512;
  private static final int FREE_MESSAGES_PER_CHUNK = 16;
  private static final int MICROS_PER_MESSAGE = 20;
  private static final int MAX_DELAYS_PER_ELECTION_TIMEOUT = 12;

  private RetryThrottle() {}

  /** Returns the extra delay of the message after {@code quietMessageCount} without any effect. */
  public static long computeDelayMicros(RunContext context, long quietMessageCount) {
    long freeCount =
        context.target().getThreadMode() == ThreadMode.SIMULATED
            ? FREE_THREADED_MESSAGE_COUNT
            : FREE_MESSAGE_COUNT;
    if (quietMessageCount <= freeCount) {
      return 0;
    }
    // A receiver may collect a snapshot in memory.
    long excessCount =
        quietMessageCount - freeCount - FREE_MESSAGES_PER_CHUNK * context.countSnapshotChunks();
    return Math.min(
        Math.max(0, excessCount) * MICROS_PER_MESSAGE,
        context.getMicros(EnvironmentSettings.ELECTION_TIMEOUT) / MAX_DELAYS_PER_ELECTION_TIMEOUT);
  }
}
