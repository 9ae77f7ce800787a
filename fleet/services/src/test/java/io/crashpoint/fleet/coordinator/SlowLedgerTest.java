package io.crashpoint.fleet.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.fleet.SyntheticCampaign;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.message.Exchange;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class SlowLedgerTest {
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
      CoordinatorClient client =
          new CoordinatorClient(
              List.of(coordinator.getUrl()), settings.submitterToken(), null, "checker");
      client.submitCampaign("0".repeat(12), SyntheticCampaign.listTasks("0"));
      assertThat(fetchHealth(coordinator)).isEqualTo("ok\n");
      FutureTask<Exchange.Response> exchange =
          new FutureTask<>(
              () ->
                  client.exchangeTasks(
                      new Exchange.Request(
                          "worker", 1, List.of(), List.of(), 1, 0, Map.of(), false)));
      new Thread(exchange).start();
      Thread.sleep(6_000);
      assertThat(exchange.isDone()).isFalse();

      while (!exchange.isDone()) {
        permits.release();
        Thread.sleep(1_200);
      }
      assertThat(exchange.get().leases()).singleElement().extracting("attempt").isEqualTo(1);
      assertThat(fetchHealth(coordinator)).startsWith("degraded: workers wait ");

      permits.release(1_000_000);
      while (!fetchHealth(coordinator).equals("ok\n")) {
        Thread.sleep(20);
      }
    }
  }

  private static String fetchHealth(Coordinator coordinator) throws Exception {
    try (InputStream body = coordinator.getUrl().resolve("/health").toURL().openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
