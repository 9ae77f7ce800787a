package io.crashpoint.fleet.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.launcher.AccessToken;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
final class CoordinatorClientTest {
  /** The record with which a TLS server refuses a plain request. */
  private static final byte[] TLS_ALERT = {21, 3, 3, 0, 2, 2, 80};

  @TempDir private Path directory;
  private ServerSocket server;
  private CoordinatorClient client;

  @BeforeEach
  void createClient() throws IOException {
    server = new ServerSocket(0, 8, InetAddress.getByName("127.0.0.1"));
    client =
        new CoordinatorClient(
            List.of(URI.create("http://127.0.0.1:" + server.getLocalPort())),
            AccessToken.readOrCreateFile(directory.resolve("token")),
            null,
            "checker");
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void suggestsHttpsIfPlainRequestGetsTlsAlert() throws Exception {
    FutureTask<Long> refusal =
        new FutureTask<>(
            () -> {
              try (Socket connection = server.accept()) {
                connection.getOutputStream().write(TLS_ALERT);
                connection.shutdownOutput();
                return connection.getInputStream().transferTo(OutputStream.nullOutputStream());
              }
            });
    new Thread(refusal).start();

    assertThatThrownBy(client::listCampaigns).hasMessageContaining("use https://");
  }
}
