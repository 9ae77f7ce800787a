package io.crashpoint.fleet.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.crashpoint.launcher.AccessToken;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StandbyConnectionTest {
  private record Call(int serverPort, int clientPort) {}

  @Test
  void failsOverOnConnectionThatIsAlreadyOpen(@TempDir Path directory) throws Exception {
    BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    Map<Integer, HttpServer> serversByPort = new HashMap<>();
    for (int count = 0; count < 2; count++) {
      HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
      server.createContext(
          "/",
          exchange -> {
            calls.add(
                new Call(server.getAddress().getPort(), exchange.getRemoteAddress().getPort()));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
          });
      server.start();
      serversByPort.put(server.getAddress().getPort(), server);
    }
    try {
      CoordinatorClient client =
          new CoordinatorClient(
              serversByPort.keySet().stream()
                  .map(port -> URI.create("http://127.0.0.1:" + port))
                  .toList(),
              AccessToken.readOrCreateFile(directory.resolve("token")),
              null,
              "checker");
      client.probeCoordinators();
      Call standby = calls.poll(30, TimeUnit.SECONDS);
      client.fetchSpecification("0123456789ab");
      serversByPort.remove(calls.remove().serverPort()).stop(0);
      client.retryRequest(Duration.ofSeconds(30), () -> client.fetchSpecification("0123456789ab"));
      assertThat(calls).containsExactly(standby);
    } finally {
      serversByPort.values().forEach(server -> server.stop(0));
    }
  }

  @Test
  void returnsToFirstCoordinatorOnlyWhenItIsHealthy() {
    CoordinatorRotation rotation =
        new CoordinatorRotation(
            List.of(URI.create("https://a"), URI.create("https://b"), URI.create("https://c")));
    URI firstUrl = rotation.getCurrentUrl();
    rotation.recordFailure(firstUrl);
    URI secondUrl = rotation.getCurrentUrl();
    rotation.recordFailure(firstUrl);
    List<URI> probedUrls = rotation.takeDueProbes();
    assertThat(probedUrls).hasSize(2).endsWith(firstUrl).doesNotContain(secondUrl);
    assertThat(rotation.takeDueProbes()).isEmpty();

    for (int count = 0; count < CoordinatorRotation.MAX_PROBE_COUNT; count++) {
      rotation.recordProbe(probedUrls.get(0), CoordinatorRotation.HEALTHY_BODY);
      rotation.recordProbe(firstUrl, "degraded: workers wait 2.0 s for an answer\n");
    }
    assertThat(rotation.getCurrentUrl()).isEqualTo(secondUrl);
    for (int count = 0; count < CoordinatorRotation.MAX_PROBE_COUNT; count++) {
      rotation.recordProbe(firstUrl, CoordinatorRotation.HEALTHY_BODY);
    }
    assertThat(rotation.getCurrentUrl()).isEqualTo(firstUrl);
  }
}
