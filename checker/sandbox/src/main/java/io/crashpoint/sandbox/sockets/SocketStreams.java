package io.crashpoint.sandbox.sockets;

import io.crashpoint.sandbox.concurrent.PreemptionCalls;
import io.crashpoint.sandbox.threads.PreemptionPolicy;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The streams of a socket, whose calls block as those of java.net or of a channel do. */
final class SocketStreams {
  private static final String WRITE_SITE = "a write to a socket's stream";
  private static final int WRITE_POINT_HASH = PreemptionPolicy.hashPoint(WRITE_SITE, "write");
  private static final int SHARED_WRITE_POINT_HASH =
      PreemptionPolicy.hashPoint("a write to a socket that threads share", "write");

  private final IntSupplier timeoutSupplier;
  private final Connection connection;
  private final @Nullable SimulatedSocketChannel channel;

  SocketStreams(
      Connection connection,
      @Nullable SimulatedSocketChannel channel,
      IntSupplier timeoutSupplier) {
    this.timeoutSupplier = timeoutSupplier;
    this.connection = connection;
    this.channel = channel;
  }

  InputStream createInput() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] bytes = new byte[1];
        return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        ByteBuffer destination = ByteBuffer.wrap(bytes, offset, length);
        return length == 0 ? 0 : readBytes(destination);
      }

      @Override
      public int available() throws IOException {
        ThreadScheduler.requireCurrent("a socket call").chargePoll();
        requireOpen();
        return connection.getAvailableBytes();
      }

      @Override
      public void close() throws IOException {
        closeSocket();
      }
    };
  }

  OutputStream createOutput() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        ByteBuffer source = ByteBuffer.wrap(bytes, offset, length);
        if (length > 0) {
          writeBytes(source);
        }
      }

      @Override
      public void close() throws IOException {
        closeSocket();
      }
    };
  }

  private int readBytes(ByteBuffer destination) throws IOException {
    int timeoutMillis = timeoutSupplier.getAsInt();
    if (channel != null) {
      channel.requireBlocking();
      return channel.readBytes(destination, timeoutMillis);
    }
    boolean ready =
        connection.waitInSocket(() -> connection.isReady(SelectionKey.OP_READ), timeoutMillis);
    requireOpen();
    if (!ready) {
      throw new SocketTimeoutException("Read timed out");
    }
    try {
      return connection.readBytes(destination);
    } catch (IOException exception) {
      throw new SocketException(exception.getMessage());
    }
  }

  /** The caller names only {@link OutputStream}, so the rewriting cannot insert these points. */
  private void writeBytes(ByteBuffer source) throws IOException {
    PreemptionCalls.offerSwitch(WRITE_SITE, WRITE_POINT_HASH);
    PreemptionCalls.offerSwitch(connection, WRITE_SITE, SHARED_WRITE_POINT_HASH);
    if (channel != null) {
      channel.requireBlocking();
      channel.write(source);
      return;
    }
    try {
      connection.writeAllBytes(
          condition -> {
            connection.waitInSocket(condition, 0);
            requireOpen();
          },
          source);
    } catch (IOException exception) {
      throw new SocketException(exception.getMessage());
    }
  }

  private void requireOpen() throws IOException {
    if (channel != null) {
      SocketChecks.requireOpen(channel);
    } else if (connection.getEndpoint().isClosed()) {
      throw new SocketException("Socket closed");
    }
  }

  private void closeSocket() throws IOException {
    if (channel == null) {
      connection.closeSocket();
    } else {
      channel.close();
    }
  }
}
