package io.crashpoint.simulator.network;

import io.crashpoint.trace.Message;
import org.jspecify.annotations.Nullable;

/**
 * Slows down a link that keeps carrying the same append response. A leader that answers it at once
 * with the same request may start one more endless exchange with each heartbeat. Their events grow
 * with the square of the time, so the run would reach its event limit before a progress check times
 * out. The throttle judges nothing: the leader keeps receiving the response.
 */
final class ResponseThrottle {
  /** The result of {@link #computeDelayMicros} for a message whose equal is still in transit. */
  static final long DROPPED = -1;

  /** Far more than heartbeats cause. */
  private static final int FREE_REPETITIONS_PER_HEARTBEAT = 25;

  /** Long enough for the {@link StormDetector} to see messages that multiply. */
  private static final int FREE_ELECTION_TIMEOUTS = 10;

  private static final int DELAYS_PER_ELECTION_TIMEOUT = 12;

  private final long electionTimeoutMicros;
  private final long heartbeatMicros;
  private @Nullable Message lastResponse;
  private long firstSendMicros;
  private long repetitionCount;
  private long releaseMicros;

  ResponseThrottle(long electionTimeoutMicros, long heartbeatMicros) {
    this.heartbeatMicros = heartbeatMicros;
    this.electionTimeoutMicros = electionTimeoutMicros;
  }

  /** Returns the extra delay of {@code message}, or {@link #DROPPED}. */
  long computeDelayMicros(Message message, long nowMicros) {
    if (message.kind() != Message.Kind.APPEND_RESPONSE) {
      return 0;
    }
    if (!message.equals(lastResponse)) {
      lastResponse = message;
      firstSendMicros = nowMicros;
      repetitionCount = 0;
    }
    long elapsedMicros = nowMicros - firstSendMicros;
    if (++repetitionCount <= FREE_REPETITIONS_PER_HEARTBEAT * (elapsedMicros / heartbeatMicros + 1)
        || elapsedMicros < FREE_ELECTION_TIMEOUTS * electionTimeoutMicros) {
      return 0;
    }
    if (nowMicros < releaseMicros) {
      return DROPPED;
    }
    releaseMicros = nowMicros + electionTimeoutMicros / DELAYS_PER_ELECTION_TIMEOUT;
    return releaseMicros - nowMicros;
  }
}
