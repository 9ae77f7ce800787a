package io.crashpoint.sandbox.tcp;

import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A listening socket. The kernel completes handshakes even while the process is paused. */
public final class TcpListener extends TcpSocket {
  private static final int DEFAULT_BACKLOG = 50;

  private final ArrayDeque<TcpEndpoint> acceptQueue = new ArrayDeque<>();
  private int backlog;

  public TcpListener(TcpHost host) {
    super(host, new SocketOptions());
    options.setValue(StandardSocketOptions.SO_REUSEADDR, true);
  }

  /** A {@code requestedBacklog} below 1 selects the JDK's default. */
  public void startListening(@Nullable InetSocketAddress address, int requestedBacklog)
      throws BindException {
    bindAddress(address);
    backlog = requestedBacklog > 0 ? requestedBacklog : DEFAULT_BACKLOG;
  }

  /** Returns the oldest connection that has not been accepted, or null. */
  public @Nullable TcpEndpoint pollConnection() {
    return acceptQueue.poll();
  }

  /** Linux queues one connection more than the backlog, and then drops each SYN. */
  boolean isQueueFull() {
    return acceptQueue.size() > backlog;
  }

  void addConnection(TcpEndpoint endpoint) {
    acceptQueue.add(endpoint);
    signalChange();
  }

  @Override
  public int getReadyOperations() {
    return acceptQueue.isEmpty() ? 0 : SelectionKey.OP_ACCEPT;
  }

  @Override
  void handleClose() {
    acceptQueue.forEach(TcpEndpoint::discardConnection);
    acceptQueue.clear();
  }
}
