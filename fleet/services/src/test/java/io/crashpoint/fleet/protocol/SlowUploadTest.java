package io.crashpoint.fleet.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskResult;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SlowUploadTest {
  /** The socket accepts the whole body at once, and the server gets it after the first timeout. */
  @Test
  void repetitionWaitsForBufferedBody(@TempDir Path directory) throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setExecutor(CompletableFuture.delayedExecutor(6, TimeUnit.SECONDS));
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(400, -1);
          exchange.close();
        });
    server.start();
    try {
      CoordinatorClient client =
          new CoordinatorClient(
              List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())),
              AccessToken.readOrCreateFile(directory.resolve("token")),
              null,
              "checker");
      byte[] content = new byte[38_000];
      new Random(1).nextBytes(content);
      Lease lease =
          new Lease("0123456789ab", new Task(0, new byte[0]), 1, 1, Map.of(), List.of(), 0);
      Completion completion =
          new Completion(lease, new TaskResult(content, new byte[0], 0, false), null, null);
      Exchange.Request request =
          new Exchange.Request("worker", 1, List.of(completion), List.of(), 0, 0, Map.of(), false);

      assertThatThrownBy(
              () ->
                  client.retryRequest(Duration.ofSeconds(30), () -> client.exchangeTasks(request)))
          .hasMessageContaining("answered 400");
    } finally {
      server.stop(0);
    }
  }
}
