package io.crashpoint.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Tls;
import io.crashpoint.launcher.FreePorts;
import io.crashpoint.transport.NodeListener;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PeerTlsTest {
  @TempDir private Path directory;

  @Test
  void raftPortAcceptsOnlyCertificateOfItsCluster() throws Exception {
    Path certificateFile = directory.resolve("peer.crt");
    Path keyFile = directory.resolve("peer.key");
    Path otherCertificateFile = directory.resolve("other.crt");
    Path otherKeyFile = directory.resolve("other.key");
    Certificates.createCertificate(certificateFile, keyFile, List.of("crashpoint-peer"));
    Certificates.createCertificate(otherCertificateFile, otherKeyFile, List.of("crashpoint-peer"));
    // The other cluster's client trusts this server, so only the server can refuse the connection.
    Files.write(
        otherCertificateFile, Files.readAllBytes(certificateFile), StandardOpenOption.APPEND);
    AtomicInteger acceptedCount = new AtomicInteger();
    NodeListener.Protocol protocol =
        (pipeline, onAdmitted) -> {
          acceptedCount.incrementAndGet();
          var unused = pipeline.close();
        };
    EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    int port = FreePorts.reservePorts(1).get(0);
    try {
      SSLContext tls = Tls.createPeerContext(certificateFile, keyFile);
      NodeListener.bindPort(
          new InetSocketAddress("127.0.0.1", port), eventLoops, tls, protocol, protocol);
      for (SocketFactory factory :
          List.of(
              SocketFactory.getDefault(),
              CoordinatorClient.createHttpClient(certificateFile).sslContext().getSocketFactory(),
              Tls.createPeerContext(otherCertificateFile, otherKeyFile).getSocketFactory())) {
        sendUntilClosed(factory, port);
        assertThat(acceptedCount).hasValue(0);
      }
      sendUntilClosed(tls.getSocketFactory(), port);
      assertThat(acceptedCount).hasValue(1);
    } finally {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private static void sendUntilClosed(SocketFactory factory, int port) throws IOException {
    try (Socket socket = factory.createSocket("127.0.0.1", port)) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      socket.getInputStream().readAllBytes();
    } catch (SSLException | SocketException refused) {
      return;
    }
  }
}
