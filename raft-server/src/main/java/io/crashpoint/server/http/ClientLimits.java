package io.crashpoint.server.http;

import java.util.concurrent.Semaphore;

/**
 * Limits a node's HTTP connections, and the bytes of their requests. Half of those bytes is divided
 * among all connections. A request that exceeds its share reserves its size in the other half.
 */
public final class ClientLimits {
  public static final int MAX_CONNECTION_COUNT = 1024;
  static final int MAX_VALUE_BYTES = 64 << 10;

  /** Fits a percent-encoded key and expected value of the largest size. */
  static final int MAX_REQUEST_LINE_BYTES = 4 * MAX_VALUE_BYTES;

  static final int MAX_REQUEST_BYTES = MAX_REQUEST_LINE_BYTES + MAX_VALUE_BYTES;

  final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);
  final AsyncSemaphore largeRequestPermits;
  final long bytesPerConnection;

  public ClientLimits(long requestBytes) {
    bytesPerConnection = requestBytes / 2 / MAX_CONNECTION_COUNT;
    largeRequestPermits = new AsyncSemaphore(() -> Math.max(MAX_REQUEST_BYTES, requestBytes / 2));
  }
}
