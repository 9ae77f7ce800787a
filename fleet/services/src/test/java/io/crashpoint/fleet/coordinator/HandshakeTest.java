package io.crashpoint.fleet.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.Ledger;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HandshakeTest {
  @TempDir private Path directory;

  @Test
  void queuesHandshakesBeyondLimitAndSkipsSilentClients() throws Exception {
    int handshakeCount = 4 * Runtime.getRuntime().availableProcessors();
    BlockingKeyManager keyManager = new BlockingKeyManager();
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(new KeyManager[] {keyManager}, null, null);
    CoordinatorSettings plain = CoordinatorSettings.readDirectory(directory, "127.0.0.1", 0);
    CoordinatorSettings settings =
        new CoordinatorSettings(plain.host(), 0, tls, plain.submitterToken(), plain.workerToken());
    List<Socket> sockets = new ArrayList<>();
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
        Coordinator coordinator = new Coordinator(settings, ledger, "build", Duration.ofDays(1))) {
      try {
        for (int index = 0; index < 2 * handshakeCount; index++) {
          sockets.add(new Socket(plain.host(), coordinator.getUrl().getPort()));
          sendClientHello(sockets.get(index), index >= handshakeCount);
        }
        Semaphore started = keyManager.startedHandshakes;
        assertThat(started.tryAcquire(HandshakeLimiter.THREAD_COUNT, 20, TimeUnit.SECONDS))
            .isTrue();
        assertThat(started.tryAcquire(500, TimeUnit.MILLISECONDS)).isFalse();
        keyManager.release.complete(null);
        int queuedCount = handshakeCount - HandshakeLimiter.THREAD_COUNT;
        assertThat(started.tryAcquire(queuedCount, 20, TimeUnit.SECONDS)).isTrue();
      } finally {
        keyManager.release.complete(null);
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    }
  }

  private static void sendClientHello(Socket socket, boolean complete) throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer record = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), record);
    socket.getOutputStream().write(record.array(), 0, record.position() - (complete ? 0 : 1));
  }

  /** Blocks each handshake where it would select its key, and has no key. */
  private static final class BlockingKeyManager extends X509ExtendedKeyManager {
    final Semaphore startedHandshakes = new Semaphore(0);
    final CompletableFuture<Void> release = new CompletableFuture<>();
    private final Set<SSLEngine> engines = ConcurrentHashMap.newKeySet();

    @Override
    public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
      // One handshake asks for several key types.
      startedHandshakes.release(engines.add(engine) ? 1 : 0);
      release.join();
      return null;
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
      return null;
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
      return null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return null;
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return null;
    }
  }
}
