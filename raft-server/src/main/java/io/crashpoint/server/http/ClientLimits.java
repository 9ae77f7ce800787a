package io.crashpoint.server.http;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Limits a node's HTTP connections, and the bytes of their requests. Half of those bytes is divided
 * among all connections. A request that exceeds its share reserves its size in the other half.
 */
public final class ClientLimits {
  public static final int MAX_CONNECTION_COUNT = 1024;
  static final int MAX_VALUE_BYTES = 64 << 10;

  /** Fits a percent-encoded key and expected value of the largest size. */
  static final int MAX_REQUEST_LINE_BYTES = 4 * MAX_VALUE_BYTES;

  /** A decoded header takes far more memory than its bytes. */
  static final int MAX_HEADER_COUNT = 100;

  static final int MAX_REQUEST_BYTES = MAX_REQUEST_LINE_BYTES + MAX_VALUE_BYTES;

  final AsyncSemaphore largeRequestPermits;
  final long bytesPerConnection;
  private final Set<HttpConnection> connections = new HashSet<>();

  /** Has the connections without an authenticated request, the oldest first. */
  private final Map<HttpConnection, Runnable> evictActions = new LinkedHashMap<>();

  public ClientLimits(long requestBytes) {
    bytesPerConnection = requestBytes / 2 / MAX_CONNECTION_COUNT;
    largeRequestPermits = new AsyncSemaphore(() -> Math.max(MAX_REQUEST_BYTES, requestBytes / 2));
  }

  /** At the limit, evicts the oldest unauthenticated connection, or else returns false. */
  synchronized boolean addConnection(HttpConnection connection, Runnable evictAction) {
    if (connections.size() == MAX_CONNECTION_COUNT) {
      if (evictActions.isEmpty()) {
        return false;
      }
      Map.Entry<HttpConnection, Runnable> oldest = evictActions.entrySet().iterator().next();
      oldest.getValue().run();
      removeConnection(oldest.getKey());
    }
    evictActions.put(connection, evictAction);
    return connections.add(connection);
  }

  /** Protects {@code connection} from eviction. Returns false if it is already evicted. */
  synchronized boolean markAuthenticated(HttpConnection connection) {
    evictActions.remove(connection);
    return connections.contains(connection);
  }

  synchronized void removeConnection(HttpConnection connection) {
    evictActions.remove(connection);
    connections.remove(connection);
  }
}
