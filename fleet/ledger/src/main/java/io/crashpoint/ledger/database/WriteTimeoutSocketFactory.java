package io.crashpoint.ledger.database;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Creates sockets whose SO_TIMEOUT also ends a write that makes no progress. The JDK applies it
 * only to reads. The PostgreSQL driver instantiates this class by its name.
 */
public final class WriteTimeoutSocketFactory extends SocketFactory {
  private static final int CHUNK_BYTES = 64 << 10;

  private static final class WriteTimeoutSocket extends Socket {
    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          for (int start = 0; start < length; start += CHUNK_BYTES) {
            CompletableFuture<Boolean> timer = startTimer();
            try {
              out.write(bytes, offset + start, Math.min(CHUNK_BYTES, length - start));
            } finally {
              timer.complete(true);
            }
          }
        }
      };
    }

    /** Closes this socket unless the caller completes the result within the timeout. */
    @SuppressWarnings("FutureReturnValueIgnored") // The blocked write reports the failure.
    private CompletableFuture<Boolean> startTimer() throws IOException {
      CompletableFuture<Boolean> timer = new CompletableFuture<>();
      if (getSoTimeout() > 0) {
        timer
            .orTimeout(getSoTimeout(), TimeUnit.MILLISECONDS)
            .exceptionally(
                timeout -> {
                  try {
                    close();
                  } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                  }
                  return false;
                });
      }
      return timer;
    }
  }

  @Override
  public Socket createSocket() {
    return new WriteTimeoutSocket();
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return createSocket(host, port, null, 0);
  }

  @Override
  public Socket createSocket(InetAddress address, int port) throws IOException {
    return createSocket(address, port, null, 0);
  }

  @Override
  public Socket createSocket(
      String host, int port, @Nullable InetAddress localAddress, int localPort) throws IOException {
    return createSocket(InetAddress.getAllByName(host)[0], port, localAddress, localPort);
  }

  @Override
  public Socket createSocket(
      InetAddress address, int port, @Nullable InetAddress localAddress, int localPort)
      throws IOException {
    Socket socket = createSocket();
    socket.bind(new InetSocketAddress(localAddress, localPort));
    socket.connect(new InetSocketAddress(address, port));
    return socket;
  }
}
