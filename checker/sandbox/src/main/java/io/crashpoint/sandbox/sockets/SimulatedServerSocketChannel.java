package io.crashpoint.sandbox.sockets;

import io.crashpoint.sandbox.tcp.SocketOptions;
import io.crashpoint.sandbox.tcp.TcpEndpoint;
import io.crashpoint.sandbox.tcp.TcpHost;
import io.crashpoint.sandbox.tcp.TcpListener;
import io.crashpoint.sandbox.tcp.TcpSocket;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.net.SocketOption;
import java.net.SocketTimeoutException;
import java.nio.channels.IllegalBlockingModeException;
import java.nio.channels.NotYetBoundException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.spi.SelectorProvider;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@link ServerSocketChannel} on a {@link TcpListener}. */
final class SimulatedServerSocketChannel extends ServerSocketChannel implements Selectable {
  private final TcpListener listener = new TcpListener(TcpHost.requireCurrent());
  private final SimulatedServerSocket socket = new SimulatedServerSocket(listener, this);

  SimulatedServerSocketChannel(SelectorProvider provider) {
    super(provider);
  }

  @Override
  public ServerSocketChannel bind(@Nullable SocketAddress address, int backlog) throws IOException {
    SocketChecks.requireOpen(this);
    listener.startListening(SocketChecks.checkChannelBind(listener, address), backlog);
    return this;
  }

  @Override
  public @Nullable SocketChannel accept() throws IOException {
    return acceptConnection(0);
  }

  /** Accepts as {@link ServerSocket#accept} does. */
  SocketChannel acceptForSocket(int timeoutMillis) throws IOException {
    SocketChannel accepted = acceptConnection(timeoutMillis);
    if (accepted == null && isBlocking()) {
      throw new SocketTimeoutException("Accept timed out");
    } else if (accepted == null) {
      throw new IllegalBlockingModeException();
    }
    return accepted;
  }

  private @Nullable SocketChannel acceptConnection(int timeoutMillis) throws IOException {
    SocketChecks.beginCall(this);
    if (listener.getLocalAddress() == null) {
      throw new NotYetBoundException();
    } else if (isBlocking()) {
      SocketChecks.waitInChannel(this, listener, () -> getReadyOperations() != 0, timeoutMillis);
    }
    TcpEndpoint endpoint = listener.pollConnection();
    return endpoint == null
        ? null
        : new SimulatedSocketChannel(provider(), Connection.createAccepted(endpoint));
  }

  @Override
  public int getReadyOperations() {
    return listener.getReadyOperations();
  }

  @Override
  public ServerSocket socket() {
    return socket;
  }

  /** As in the JDK, a registered channel keeps its port until its selector removes its key. */
  @Override
  protected void implCloseSelectableChannel() {
    if (!isRegistered() || listener.hasBlockedThreads()) {
      listener.close();
    }
  }

  @Override
  public TcpSocket getTcpSocket() {
    return listener;
  }

  @Override
  public <T> ServerSocketChannel setOption(SocketOption<T> option, T value) throws IOException {
    SocketChecks.requireOpen(this);
    listener.getOptions().setValue(option, value);
    return this;
  }

  @Override
  public <T> T getOption(SocketOption<T> option) throws IOException {
    SocketChecks.requireOpen(this);
    return listener.getOptions().getValue(option);
  }

  @Override
  public Set<SocketOption<?>> supportedOptions() {
    return SocketOptions.listOptions();
  }

  @Override
  public @Nullable SocketAddress getLocalAddress() throws IOException {
    SocketChecks.requireOpen(this);
    return listener.getLocalAddress();
  }

  @Override
  protected void implConfigureBlocking(boolean blocking) {}

  @Override
  public String toString() {
    return "ServerSocketChannel[" + socket + "]";
  }
}
