package io.crashpoint.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.AccessToken;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiClientTest {
  @Test
  void timeoutCoversBodyOfResponse(@TempDir Path directory) throws Exception {
    ApiClient client = new ApiClient(AccessToken.readOrCreateFile(directory.resolve("token")));
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      String url = "http://127.0.0.1:" + server.getLocalPort();
      FutureTask<?> request =
          new FutureTask<>(() -> client.sendRequest("GET", url, "", Duration.ofSeconds(3)));
      new Thread(request).start();
      server.setSoTimeout(60_000);

      try (Socket socket = server.accept()) {
        socket
            .getOutputStream()
            .write(
                "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\npart"
                    .getBytes(StandardCharsets.US_ASCII));

        assertThat(request)
            .failsWithin(Duration.ofSeconds(60))
            .withThrowableOfType(ExecutionException.class)
            .withCauseInstanceOf(HttpTimeoutException.class);
      }
    }
  }
}
