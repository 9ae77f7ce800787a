package io.crashpoint.fleet.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.crashpoint.fleet.SyntheticCampaign;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Exchange;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class SlowLedgerTest {
  private final HttpClient httpClient = CoordinatorClient.createHttpClient(null);

  /** Lets a cycle start only with a permit. */
  private record GatedDatabase(Database database, Semaphore permits) implements Database {
    @Override
    public String getLockQuery() {
      return database.getLockQuery();
    }

    @Override
    public <T> T runTransaction(Work<T> work) {
      permits.acquireUninterruptibly();
      return database.runTransaction(work);
    }

    @Override
    public void close() {}
  }

  @Test
  void answersExchangeThatOutlastsClientTimeoutAndReportsDelay(@TempDir Path directory)
      throws Exception {
    CoordinatorSettings settings = CoordinatorSettings.readDirectory(directory, "127.0.0.1", 0);
    Semaphore permits = new Semaphore(0);
    long startNanos = System.nanoTime();
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
        Coordinator coordinator =
            new Coordinator(
                settings,
                new Ledger(
                    new GatedDatabase(ledger.database(), permits),
                    ledger.campaigns(),
                    ledger.tasks(),
                    ledger.artifacts(),
                    ledger.histories(),
                    ledger.teams()),
                "checker",
                Duration.ofDays(1))) {
      ledger
          .campaigns()
          .submitCampaign("0".repeat(12), "checker", SyntheticCampaign.listTasks("0"));
      // Unlike a CoordinatorClient's, this request has no timeout.
      HttpRequest exchange =
          HttpRequest.newBuilder(coordinator.getUrl().resolve("/v1/work/exchange"))
              .header("Authorization", settings.workerToken().formatHeader())
              .header(CoordinatorClient.CHECKER_HEADER, "checker")
              .POST(
                  HttpRequest.BodyPublishers.ofByteArray(
                      Codec.encodeValue(
                          new Exchange.Request(
                              "worker", 1, List.of(), List.of(), 1, 0, Map.of(), false))))
              .build();
      for (int count = 0; count < 2; count++) {
        assertThat(sendRequest(exchange).statusCode()).isEqualTo(CoordinatorClient.PENDING_STATUS);
      }
      // No cycle has ended, and the request has waited for over four seconds.
      assertDelayIsReported(coordinator, settings, startNanos);

      HttpResponse<byte[]> response;
      do {
        startNanos = System.nanoTime();
        permits.release();
        while (permits.availablePermits() > 0 || !permits.hasQueuedThreads()) {
          Thread.sleep(5);
        }
        response = sendRequest(exchange);
      } while (response.statusCode() == CoordinatorClient.PENDING_STATUS);
      assertThat(Codec.decodeValue(response.body(), Exchange.Response.class).leases())
          .singleElement()
          .extracting("attempt")
          .isEqualTo(1);
      // The cycle that answered has just committed, and the next one is blocked.
      assertDelayIsReported(coordinator, settings, startNanos);

      permits.release(1_000_000);
      while (!fetchHealth(coordinator).equals("ok\n")) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  void answersPendingASecondBeforeClientTimeout() {
    assertThat(CoordinatorClient.WORK_TIMEOUT.toMillis() - WorkRoutes.PENDING_AFTER_MILLIS)
        .isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void repeatsRequestWhileItIsPending(@TempDir Path directory) throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body = Codec.encodeValue(requestCount.incrementAndGet());
          exchange.sendResponseHeaders(
              requestCount.get() < 3 ? CoordinatorClient.PENDING_STATUS : 200, body.length);
          exchange.getResponseBody().write(body);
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
      assertThat(client.fetchValue("value", Integer.class)).isEqualTo(3);
    } finally {
      server.stop(0);
    }
  }

  /** The coordinator's last commit, or its start, is not before {@code startNanos}. */
  private void assertDelayIsReported(
      Coordinator coordinator, CoordinatorSettings settings, long startNanos) throws Exception {
    String health = fetchHealth(coordinator);
    // Only a pause of this JVM lets ten seconds pass, after which the ledger is rightly
    // unavailable.
    boolean mayBeUnavailable = System.nanoTime() - startNanos >= Duration.ofSeconds(10).toNanos();
    if (!mayBeUnavailable || !health.equals("the ledger is unavailable\n")) {
      assertThat(health).startsWith("degraded: workers wait ");
    }
    HttpRequest scrape =
        HttpRequest.newBuilder(coordinator.getUrl().resolve("/metrics"))
            .header("Authorization", settings.workerToken().formatHeader())
            .build();
    Matcher delay =
        Pattern.compile("(?m)^crashpoint_exchanges_delay_seconds (.*)")
            .matcher(new String(sendRequest(scrape).body(), StandardCharsets.UTF_8));
    assertThat(delay.find()).isTrue();
    assertThat(Double.parseDouble(delay.group(1))).isGreaterThan(4);
  }

  private HttpResponse<byte[]> sendRequest(HttpRequest request) throws Exception {
    return httpClient.send(request, HttpResponse.BodyHandlers.ofByteArray());
  }

  private String fetchHealth(Coordinator coordinator) throws Exception {
    return new String(
        sendRequest(HttpRequest.newBuilder(coordinator.getUrl().resolve("/health")).build()).body(),
        StandardCharsets.UTF_8);
  }
}
