package io.crashpoint.fleet.coordinator;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/**
 * Creates TLS connections whose key exchange and signature run on a few threads. On the server's
 * pool, a thousand handshakes would leave the scheduler and Raft a thousandth of the CPU each. A
 * queued handshake holds no thread, and neither does a slow client.
 */
final class HandshakeLimiter extends SslConnectionFactory {
  static final int THREAD_COUNT = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  private final Deque<QueuedConnection> queue = new ConcurrentLinkedDeque<>();
  private final ExecutorService handshakePool = Executors.newFixedThreadPool(THREAD_COUNT);

  HandshakeLimiter(SslContextFactory.Server tls) {
    super(tls, HttpVersion.HTTP_1_1.asString());
  }

  @Override
  protected SslConnection newSslConnection(
      Connector connector, EndPoint endPoint, SSLEngine engine) {
    return new QueuedConnection(connector, endPoint, engine);
  }

  @Override
  protected void doStop() throws Exception {
    handshakePool.shutdownNow();
    super.doStop();
  }

  private final class QueuedConnection extends SslConnection {
    private volatile @Nullable Thread handshakeThread;

    QueuedConnection(Connector connector, EndPoint endPoint, SSLEngine engine) {
      super(
          connector.getByteBufferPool(),
          connector.getExecutor(),
          getSslContextFactory(),
          endPoint,
          engine);
    }

    @Override
    public void onFillable() {
      if (getBytesOut() == 0) {
        queue.addLast(this);
        // In order of arrival, a long queue would serve only clients that have timed out.
        handshakePool.execute(() -> queue.removeLast().answerClientHello());
      } else {
        super.onFillable();
      }
    }

    private void answerClientHello() {
      handshakeThread = Thread.currentThread();
      try {
        super.onFillable();
      } finally {
        handshakeThread = null;
      }
    }

    /** A fast client's first request may block, so it must wait for a thread of the server. */
    @Override
    protected int networkFill(ByteBuffer input) throws IOException {
      return getBytesOut() > 0 && Thread.currentThread().equals(handshakeThread)
          ? 0
          : super.networkFill(input);
    }
  }
}
