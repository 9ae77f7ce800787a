package io.crashpoint.model.linearizability;

/** An operation with the times of its request and response, on any one monotonic scale. */
public interface TimedOperation {
  /** The end of an operation whose outcome is unknown: it takes effect at any time, or never. */
  long NO_RESPONSE = Long.MAX_VALUE;

  long startNanos();

  long endNanos();

  default boolean hasResponse() {
    return endNanos() != NO_RESPONSE;
  }
}
