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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HandshakeTest {
  @TempDir private Path directory;

  /**
   * An expected failure: see journal/bugs/handshakes-prolong-failover.md. A handshake needs only
   * CPU, so more of them than cores just take CPU time from the connected workers.
   */
  @Test
  void runsEveryHandshakeAtOnceBecauseOfOpenBug() throws Exception {
    int handshakeCount = 4 * Runtime.getRuntime().availableProcessors();
    BlockingKeyManager keyManager = new BlockingKeyManager(handshakeCount);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(new KeyManager[] {keyManager}, null, null);
    CoordinatorSettings plain = CoordinatorSettings.readDirectory(directory, "127.0.0.1", 0);
    CoordinatorSettings settings =
        new CoordinatorSettings(plain.host(), 0, tls, plain.submitterToken(), plain.workerToken());
    List<Socket> sockets = new ArrayList<>();
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
        Coordinator coordinator = new Coordinator(settings, ledger, "build", Duration.ofDays(1))) {
      try {
        for (int index = 0; index < handshakeCount; index++) {
          sockets.add(new Socket(plain.host(), coordinator.getUrl().getPort()));
          sendClientHello(sockets.get(index));
        }
        assertThat(keyManager.startedHandshakes.await(60, TimeUnit.SECONDS))
            .as("handshakes are now limited: invert this assertion, and close the bug")
            .isTrue();
      } finally {
        keyManager.release.complete(null);
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    }
  }

  private static void sendClientHello(Socket socket) throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer record = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), record);
    socket.getOutputStream().write(record.array(), 0, record.position());
  }

  /** Blocks each handshake where it would select its key, and has no key. */
  private static final class BlockingKeyManager extends X509ExtendedKeyManager {
    final CountDownLatch startedHandshakes;
    final CompletableFuture<Void> release = new CompletableFuture<>();

    BlockingKeyManager(int handshakeCount) {
      startedHandshakes = new CountDownLatch(handshakeCount);
    }

    @Override
    public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
      startedHandshakes.countDown();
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
