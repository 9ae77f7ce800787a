package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.FreePorts;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Coordinators that run, but cannot serve every request themselves. */
final class CoordinatorFaultIT {
  @TempDir private Path directory;
  private TestFleet fleet;
  private final List<FaultProxy> proxies = new ArrayList<>();

  @BeforeEach
  void createFleet() {
    fleet = new TestFleet(directory);
  }

  @AfterEach
  void stopFleet() throws Exception {
    fleet.close();
    for (FaultProxy proxy : proxies) {
      proxy.close();
    }
  }

  @Test
  void transfersLeadershipIfFollowersCannotReachHttpPort() throws Exception {
    List<Integer> ports = FreePorts.reservePorts(6);
    List<String> urls = new ArrayList<>();
    List<String> members = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      urls.add("http://127.0.0.1:" + ports.get(index));
      proxies.add(new FaultProxy(URI.create(urls.get(index))));
      proxies.get(index).setMode(FaultProxy.Mode.FORWARD);
      members.add(
          URI.create(proxies.get(index).getUrl()).getAuthority() + ":" + ports.get(3 + index));
    }
    fleet
        .getLauncher()
        .runCommand("fleet", "init", "--data", "setup", String.join(",", members))
        .assertStatus(0);
    Files.delete(directory.resolve("setup/coordinator/tls.crt"));
    for (int index = 0; index < 3; index++) {
      fleet.startCommand(
          "coordinator-" + index,
          "coordinator",
          "--data",
          "setup/coordinator",
          "--replica",
          index,
          "--state",
          "setup/replica-" + index,
          "--port",
          ports.get(index));
    }
    fleet.useCoordinators(urls, directory.resolve("setup/coordinator/submitter.token"));
    fleet.waitUntilHealthy();

    int leaderId = fleet.findLeader();
    proxies.get(leaderId).setMode(FaultProxy.Mode.PARTITION);
    TestFleet.waitUntil("another coordinator leads", () -> fleet.findLeader() != leaderId);
    fleet.waitUntilHealthy();
  }

  @Test
  void followerStreamsBackupAndDownloadsThatExceedItsHeap() throws Exception {
    fleet.startFleet("replicated", 3, 0);
    byte[] content = new byte[30 << 20];
    String hash =
        fleet
            .getClient()
            .retryRequest(Duration.ofMinutes(1), () -> fleet.getClient().uploadArtifact(content));
    int followerId = (fleet.findLeader() + 1) % 3;
    String url = fleet.getUrls().split(",", -1)[followerId];
    fleet
        .getLauncher()
        .runCommand("fleet", "backup", "ledger.zip", "--coordinator", url)
        .assertStatus(0);

    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/artifacts/" + hash))
            .header(
                "Authorization",
                "Bearer "
                    + Files.readString(
                            directory.resolve("fleet/config/coordinator/submitter.token"))
                        .strip())
            .build();
    // No body is read, so the follower would hold all of them.
    List<HttpResponse<InputStream>> responses = new ArrayList<>();
    TestFleet.waitUntil(
        "30 downloads have started",
        () -> {
          HttpResponse<InputStream> response =
              client.send(request, HttpResponse.BodyHandlers.ofInputStream());
          return response.statusCode() == 200 && responses.add(response) && responses.size() == 30;
        });
    for (HttpResponse<InputStream> response : responses) {
      response.body().close();
    }
    assertThat(directory.resolve("fleet/logs/coordinator-" + followerId + ".log"))
        .content()
        .doesNotContain("OutOfMemoryError");
  }

  @Test
  void refusesSecondCoordinatorOnSqlite() throws Exception {
    fleet.startFleet("sqlite", 1, 0);
    assertThat(
            fleet
                .getLauncher()
                .runCommand("coordinator", "--data", "fleet/config/coordinator", "--port", 0)
                .assertStatus(2)
                .errors())
        .contains("in use by another coordinator");
  }

  /** The worker repeats a pending exchange for longer than it may take to stop. */
  @Test
  void workerExitsWithZeroWhileItsExchangeIsPending() throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          LockSupport.parkNanos(100_000_000);
          exchange.sendResponseHeaders(CoordinatorClient.PENDING_STATUS, -1);
          exchange.close();
        });
    server.start();
    try {
      Path tokenFile = directory.resolve("token");
      AccessToken.readOrCreateFile(tokenFile);
      fleet.useCoordinators(
          List.of("http://127.0.0.1:" + server.getAddress().getPort()), tokenFile);
      Process worker =
          fleet.startCommand("worker", "worker", "--threads", 1, "--coordinator", fleet.getUrls());
      TestFleet.waitUntil("the worker sends a request", () -> requestCount.get() > 0);
      worker.destroy();
      assertThat(worker.waitFor()).isZero();
    } finally {
      server.stop(0);
    }
  }
}
