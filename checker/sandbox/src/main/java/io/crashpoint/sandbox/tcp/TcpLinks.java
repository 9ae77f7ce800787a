package io.crashpoint.sandbox.tcp;

import org.jspecify.annotations.Nullable;

/** Connects a {@link TcpNetwork} to virtual time, to the run's link faults and to its trace. */
public interface TcpLinks {
  /** Linux's shortest retransmission timeout. */
  long MIN_RETRANSMISSION_MICROS = 200_000;

  long getNowMicros();

  void scheduleAt(long timeMicros, Runnable action);

  /** Returns whether a segment from host {@code sender} to host {@code receiver} is dropped now. */
  boolean isBlocked(int sender, int receiver);

  /**
   * Returns the time in which a segment with {@code byteCount} bytes of data reaches another host.
   */
  long drawDelayMicros(int sender, int receiver, int byteCount);

  /** Returns how many of the {@code byteCount} bytes of a write arrive in its first segment. */
  default int drawFirstSegmentBytes(int sender, int byteCount) {
    return byteCount;
  }

  /**
   * Returns how many bytes a process can write before its peer reads any. The default is Linux's
   * initial receive buffer, so a program that blocks on it could also block in production.
   */
  default int getBufferBytes() {
    return 128 << 10;
  }

  /** Returns the virtual time in which the hosts' clocks advance by {@code clockMicros}. */
  default long convertDuration(long clockMicros) {
    return clockMicros;
  }

  default long getMaxRetransmissionMicros() {
    return 120_000_000;
  }

  /**
   * Returns whether a connection that has been stalled for {@code stallMicros} omits one
   * retransmission, which stands for a backoff beyond {@link #getMaxRetransmissionMicros}.
   */
  default boolean drawBackoff(int sender, int receiver, long stallMicros) {
    return false;
  }

  /** Returns the observer of the end at {@code host} of a new connection, or null for both ends. */
  default @Nullable StreamObserver createObserver(
      int host, int remoteHost, int serverPort, boolean isClient) {
    return null;
  }

  /** Called on the thread that has written {@code bytes} to another host. */
  default void recordWrite(int sender, int receiver, byte[] bytes) {}
}
