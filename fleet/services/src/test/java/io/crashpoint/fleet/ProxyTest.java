package io.crashpoint.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.crashpoint.fleet.client.FleetHost;
import io.crashpoint.fleet.coordinator.Coordinator;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.worker.TimingLog;
import io.crashpoint.fleet.worker.Worker;
import io.crashpoint.fleet.worker.WorkerSettings;
import io.crashpoint.ledger.Ledger;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker behind a proxy that has a path, limits the size of requests, and refuses the first. */
@Timeout(120)
final class ProxyTest {
  private static final String PATH = "/crashpoint";
  private static final int MAX_BODY_BYTES = 10_000;
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final AtomicBoolean refusing = new AtomicBoolean(true);

  @Test
  void failsOnlyTaskWhoseResultProxyRefuses(@TempDir Path directory) throws Exception {
    CoordinatorSettings settings = CoordinatorSettings.readDirectory(directory, "127.0.0.1", 0);
    HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    AtomicBoolean stopped = new AtomicBoolean();
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
        Coordinator coordinator = new Coordinator(settings, ledger, "checker", Duration.ofDays(1));
        FleetHost host =
            new FleetHost(
                new CoordinatorClient(
                    List.of(coordinator.getUrl()), settings.submitterToken(), null, "checker"),
                Duration.ofSeconds(30),
                notice -> {})) {
      proxy.setExecutor(Executors.newCachedThreadPool());
      proxy.createContext(PATH, exchange -> forwardRequest(exchange, coordinator.getUrl()));
      proxy.start();
      CoordinatorClient client =
          new CoordinatorClient(
              List.of(URI.create("http://127.0.0.1:" + proxy.getAddress().getPort() + PATH)),
              settings.workerToken(),
              null,
              "checker");
      WorkerSettings workerSettings =
          new WorkerSettings(
              directory.resolve("worker"),
              1,
              4L << 30,
              Duration.ofMinutes(1),
              List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"),
              null,
              new TimingLog(null));
      FutureTask<Boolean> worker =
          new FutureTask<>(
              () -> {
                Worker.runWorker(workerSettings, client, () -> {}, stopped::get);
                return true;
              });
      new Thread(worker).start();

      String id =
          host.submitCampaign(
              SyntheticCampaign.listTasks(host.writeArtifact(new byte[2 * MAX_BODY_BYTES]), "0"));
      byte[] report =
          host.readArtifact(host.followCampaign(id, progress -> {}).files().get("report.html"));
      assertThat(SyntheticCampaign.decodeText(report).lines().sorted())
          .satisfiesExactly(
              line -> assertThat(line).startsWith("0 in : a proxy refused a request of "),
              line -> assertThat(line).isEqualTo("1"));
      stopped.set(true);
      worker.get();
    } finally {
      stopped.set(true);
      proxy.stop(0);
    }
  }

  private void forwardRequest(HttpExchange exchange, URI target) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (refusing.getAndSet(false) || body.length > MAX_BODY_BYTES) {
        exchange.sendResponseHeaders(body.length > MAX_BODY_BYTES ? 413 : 403, -1);
        return;
      }
      HttpRequest.Builder request =
          HttpRequest.newBuilder(
                  target.resolve(exchange.getRequestURI().toString().substring(PATH.length())))
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
      for (String name : List.of("Authorization", CoordinatorClient.CHECKER_HEADER)) {
        request.header(name, exchange.getRequestHeaders().getFirst(name));
      }
      HttpResponse<byte[]> response =
          httpClient.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
      exchange.sendResponseHeaders(response.statusCode(), 0);
      exchange.getResponseBody().write(response.body());
    }
  }
}
