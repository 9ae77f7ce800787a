package io.crashpoint.fleet.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.crashpoint.launcher.AccessToken;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class HttpTransferTest {
  private static final int BODY_BYTES = 60;

  /** The server sends {@code sentBytes} of the response, ten a second. */
  private static byte[] downloadBody(int sentBytes, Duration idleTimeout) throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, exchange.getRequestBody().readAllBytes().length);
          for (int index = 0; index < sentBytes; index++) {
            exchange.getResponseBody().write(index);
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(100_000_000);
          }
        });
    server.start();
    try {
      return HttpTransfer.sendRequest(
              HttpClient.newHttpClient(),
              HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + server.getAddress().getPort())),
              "POST",
              new byte[BODY_BYTES],
              idleTimeout)
          .body();
    } finally {
      server.stop(0);
    }
  }

  @Test
  void outlastsTimeoutWhileBytesArrive() throws Exception {
    assertThat(downloadBody(BODY_BYTES, Duration.ofSeconds(5))).hasSize(BODY_BYTES);
  }

  @Test
  void keepsConnectionOfSmallRequestThatTimedOut() throws Exception {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getLocalPort()));
      assertThatThrownBy(
              () ->
                  HttpTransfer.sendRequest(
                      client, request, "POST", new byte[1], Duration.ofSeconds(1)))
          .isInstanceOf(TimeoutException.class);
      try (Socket socket = server.accept()) {
        socket.setSoTimeout(1_000);
        assertThatThrownBy(socket.getInputStream()::readAllBytes)
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  @Timeout(120)
  void downloadWaitsLongerOnlyForItsFirstByte() throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          LockSupport.parkNanos(1_500_000_000);
          exchange.sendResponseHeaders(200, BODY_BYTES);
          exchange.getResponseBody().write(1);
          exchange.getResponseBody().flush();
        });
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      assertThatThrownBy(
              () ->
                  HttpTransfer.downloadFile(
                      HttpClient.newHttpClient(),
                      HttpRequest.newBuilder(url).build(),
                      file,
                      Duration.ofHours(1),
                      Duration.ofSeconds(1)))
          .isInstanceOf(TimeoutException.class);
      assertThat(file.size()).isOne();
    } finally {
      server.stop(0);
    }
  }

  @Test
  void backupIsNotRequestedFromCoordinatorThatDoesNotAnswer(@TempDir Path directory)
      throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/health", exchange -> exchange.close());
    server.createContext("/v1/backup", exchange -> exchange.sendResponseHeaders(200, -1));
    server.start();
    try {
      CoordinatorClient client =
          new CoordinatorClient(
              List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())),
              AccessToken.readOrCreateFile(directory.resolve("token")),
              null,
              "checker");
      assertThatThrownBy(() -> client.downloadBackup(directory.resolve("backup")))
          .hasMessageContaining("did not answer");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void timesOutInsideBody() {
    assertThatThrownBy(() -> downloadBody(1, Duration.ofSeconds(1)))
        .isInstanceOf(TimeoutException.class);
  }
}
