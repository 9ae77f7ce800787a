package io.crashpoint.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards TCP connections on loopback, and delays or drops their bytes on command. */
final class FaultProxy implements Closeable {
  enum Mode {
    FORWARD,
    /** Forwards slowly, so that a campaign outlasts the faults of its test. */
    THROTTLE,
    DROP_RESPONSES,
    PARTITION
  }

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService pool = Executors.newCachedThreadPool();
  private final AtomicInteger droppedCount = new AtomicInteger();
  private volatile Mode mode = Mode.THROTTLE;

  FaultProxy(URI upstream) throws IOException {
    pool.submit(
        () -> {
          while (true) {
            Socket client = listener.accept();
            pool.submit(
                () -> {
                  try (client;
                      Socket server = new Socket(upstream.getHost(), upstream.getPort())) {
                    pool.submit(() -> copyBytes(server, client, true));
                    return copyBytes(client, server, false);
                  }
                });
          }
        });
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  void setMode(Mode newMode) {
    mode = newMode;
  }

  int getDroppedCount() {
    return droppedCount.get();
  }

  private Void copyBytes(Socket source, Socket destination, boolean response) throws Exception {
    destination.setTcpNoDelay(true);
    byte[] buffer = new byte[1 << 20];
    try (destination) {
      for (int count = source.getInputStream().read(buffer);
          count > 0;
          count = source.getInputStream().read(buffer)) {
        if (mode == Mode.PARTITION) {
          droppedCount.incrementAndGet();
          source.getInputStream().transferTo(OutputStream.nullOutputStream());
        } else if (response && mode == Mode.DROP_RESPONSES) {
          droppedCount.incrementAndGet();
          break;
        } else {
          Thread.sleep(response && mode == Mode.THROTTLE ? 300 : 0);
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    pool.shutdownNow();
  }
}
