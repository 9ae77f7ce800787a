package io.crashpoint.fleet.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.fleet.client.LedgerAudit;
import io.crashpoint.fleet.client.RemoteRunner;
import io.crashpoint.fleet.load.SmallResults;
import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.fleet.protocol.CampaignSpecification;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.CampaignState;
import io.crashpoint.ledger.Codec;
import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.CompletionOutcome;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.PageTable;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator over TLS with generated secrets, and clients that speak its protocol. */
@Timeout(120)
final class CoordinatorTest {
  private static final String CHECKER_ID = "checker";
  private static final int MAX_EXCHANGE_COUNT = 2;
  private static final String SEED = new SeedToken(1, 2, Schedule.createFresh(0, 0)).toString();

  @TempDir private Path directory;
  private CoordinatorSettings settings;
  private Ledger ledger;
  private Coordinator coordinator;

  @BeforeEach
  void startCoordinator() throws Exception {
    Path script = Path.of(System.getProperty("crashpoint.root"), "deploy", "create-config");
    assertThat(
            new ProcessBuilder(
                    script.toString(),
                    directory.resolve("config").toString(),
                    "127.0.0.1",
                    "127.0.0.1")
                .start()
                .waitFor())
        .isZero();
    settings =
        CoordinatorSettings.readDirectory(directory.resolve("config/coordinator"), "127.0.0.1", 0);
    ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
    coordinator = new Coordinator(settings, ledger, CHECKER_ID);
  }

  @AfterEach
  void stopCoordinator() {
    coordinator.close();
    ledger.close();
  }

  @Test
  void refusesWrongTokenRoleAndBuild() throws Exception {
    AccessToken wrongToken = AccessToken.readOrCreateFile(directory.resolve("wrong.token"));
    assertThatThrownBy(() -> leaseBatches(createClient(wrongToken, CHECKER_ID), 1))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("401");
    assertThatThrownBy(() -> submitCampaign(createClient(settings.workerToken(), CHECKER_ID), 1, 0))
        .hasMessageContaining("403");
    assertThatThrownBy(() -> leaseBatches(createClient(settings.workerToken(), "other"), 1))
        .hasMessageContaining("use one build everywhere");
  }

  @Test
  void requiresTrustedTlsOffLoopback() {
    assertThatThrownBy(
            () ->
                new CoordinatorSettings(
                    "0.0.0.0", 0, null, settings.submitterToken(), settings.workerToken()))
        .hasMessageContaining("TLS is required");
    assertThatThrownBy(
            () ->
                new CoordinatorClient(
                    List.of(URI.create("http://0.0.0.0:1")),
                    settings.workerToken(),
                    null,
                    CHECKER_ID))
        .hasMessageContaining("expected https");
    CoordinatorClient distrusting =
        new CoordinatorClient(
            List.of(coordinator.getUrl()),
            settings.submitterToken(),
            directory.resolve("config/store/store.crt"),
            CHECKER_ID);
    assertThatThrownBy(distrusting::listCampaigns).hasMessageContaining("SSLHandshakeException");
  }

  @Test
  void refusesOversizedAndMismatchedRequests() {
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    assertThatThrownBy(() -> leaseBatches(client, Messages.MAX_BATCH_COUNT + 1))
        .hasMessageContaining("at most");
    assertThatThrownBy(
            () ->
                client.completeBatches(
                    List.of(
                        new Completion(
                            new Batch("a", 0, 0, 1), 0, false, Codec.compressValue(List.of())))))
        .hasMessageContaining("are not those of");
    byte[] oversized = new byte[Messages.MAX_REQUEST_BYTES + 1];
    assertThatThrownBy(() -> client.uploadArtifact(oversized));
    assertThat(ledger.artifacts().findArtifact(ArtifactTable.computeHash(oversized))).isEmpty();
  }

  @Test
  void servesHealthOpenlyAndPagesWithToken() throws Exception {
    restartWithoutTls();
    assertThat(fetchPage("/health", "none").statusCode()).isEqualTo(200);
    assertThat(fetchPage("/metrics", "none").statusCode()).isEqualTo(401);
    assertThat(fetchPage("/metrics", settings.workerToken().formatHeader()).body())
        .contains(
            "crashpoint_campaigns_running",
            "crashpoint_workers",
            "crashpoint_results_total{outcome=\"conflict\"} 0.0");
    String campaignId = submitCampaign(createClient(settings.submitterToken(), CHECKER_ID), 100, 0);
    leaseAssignment(createClient(settings.workerToken(), CHECKER_ID));
    assertThat(
            fetchPage("/campaigns/" + campaignId, settings.workerToken().formatHeader())
                .statusCode())
        .isEqualTo(401);
    assertThat(
            fetchPage(
                    "/campaigns/" + campaignId,
                    "Basic "
                        + Base64.getEncoder()
                            .encodeToString(
                                (":" + settings.submitterToken().getValue())
                                    .getBytes(StandardCharsets.UTF_8)))
                .body())
        .contains("<html");
    for (String path : List.of("/", "/campaigns/" + campaignId + "/report")) {
      assertThat(fetchPage(path, settings.workerToken().formatHeader()).statusCode())
          .isEqualTo(401);
    }
    ledger.close();
    assertThat(fetchPage("/health", "none").statusCode()).isEqualTo(503);
    assertThat(fetchPage("/", settings.submitterToken().formatHeader()).body())
        .contains("The ledger is unavailable");
  }

  @Test
  void leasesMergeCheckBeforeRunningNight() throws Exception {
    restartWithoutTls();
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    submitCampaign(client, 100_000, 0);
    leaseAssignment(client);
    String mergeCheckId = submitCampaign(client, 200_000, 1);
    while (ledger
        .database()
        .runTransaction(
            transaction ->
                transaction.queryFirst(
                    "SELECT 1 FROM pending_batch WHERE campaign_id = ?", row -> 1, mergeCheckId))
        .isEmpty()) {
      Thread.sleep(20);
    }
    // The plan queues its first rounds just before it joins the order of campaigns.
    waitForMetric("crashpoint_campaigns_running 2");
    assertThat(leaseAssignment(client).batch().campaignId()).isEqualTo(mergeCheckId);
  }

  @Test
  void refusesExchangesBeyondCapacityUntilCommitsFinish() throws Exception {
    restartWithoutTls();
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    submitCampaign(client, 100, 0);
    List<Completion> accepted = new ArrayList<>();
    while (accepted.size() < MAX_EXCHANGE_COUNT) {
      accepted.add(createResults(leaseAssignment(client)));
    }
    List<Completion> refused = List.of(createResults(leaseAssignment(client)));
    waitForPendingExchanges(0);

    FutureTask<List<Future<HttpResponse<byte[]>>>> overload =
        new FutureTask<>(
            () -> {
              List<Future<HttpResponse<byte[]>>> responses =
                  accepted.stream().map(this::startExchange).toList();
              waitForPendingExchanges(MAX_EXCHANGE_COUNT);
              // An IOException, unlike an IllegalArgumentException, makes a worker retry.
              assertThatThrownBy(() -> client.completeBatches(refused))
                  .isInstanceOf(IOException.class)
                  .hasMessageContaining("503: too many exchanges");
              assertThat(responses).noneMatch(Future::isDone);
              return responses;
            });
    // The open transaction blocks the coordinator's commits.
    ledger
        .database()
        .runTransaction(
            transaction -> {
              overload.run();
              return overload;
            });

    for (Future<HttpResponse<byte[]>> response : overload.get()) {
      assertThat(Codec.decodeValue(response.get().body(), CompletionOutcome[].class))
          .containsExactly(CompletionOutcome.STORED);
    }
    assertThat(client.completeBatches(refused)).containsExactly(CompletionOutcome.STORED);
    waitForPendingExchanges(0);
  }

  @Test
  void leasesEachBatchOnceWhileLedgerIsBlocked() throws Exception {
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    String campaignId = submitCampaign(client, 8, 0);
    List<Batch> batches = new ArrayList<>(List.of(leaseAssignment(client).batch()));
    // The plan copies the unleased batches just after each snapshot.
    client.completeBatches(List.of(createResults(leaseAssignment(client))));
    while (ledger
        .pages()
        .findEntry(campaignId)
        .map(PageTable.Entry::snapshot)
        .filter(snapshot -> snapshot.runCount() > 0)
        .isEmpty()) {
      Thread.sleep(20);
    }
    FutureTask<Batch> blockedLease = new FutureTask<>(() -> leaseAssignment(client).batch());
    ledger
        .database()
        .runTransaction(
            transaction -> {
              blockedLease.run();
              return blockedLease;
            });
    batches.add(blockedLease.get());
    batches.add(leaseAssignment(client).batch());
    batches.add(leaseAssignment(client).batch());

    assertThat(batches).doesNotHaveDuplicates();
  }

  @Test
  void leasesReleasedBatchAgainWithoutCountingRetry() throws Exception {
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    submitCampaign(client, 100, 0);
    Batch batch = leaseAssignment(client).batch();

    client.releaseBatches(new Messages.Departure("worker", List.of(batch)));

    assertThat(leaseAssignment(client).batch()).isEqualTo(batch);
    assertThat(client.listCampaigns().get(0).retriedRunCount()).isZero();
  }

  @Test
  void releasesCapacityWhenCommitFails() throws Exception {
    restartWithoutTls();
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    submitCampaign(client, 100, 0);
    List<Completion> completed = List.of(createResults(leaseAssignment(client)));
    ledger.close();
    for (int index = 0; index <= MAX_EXCHANGE_COUNT; index++) {
      assertThatThrownBy(() -> client.completeBatches(completed))
          .hasMessageContaining("503")
          .hasMessageNotContaining("too many exchanges");
    }
    waitForPendingExchanges(0);
  }

  @Test
  void auditFindsLostAndDoubleCountedResults() throws Exception {
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    String campaignId = submitCampaign(client, 1, 0);
    Completion completed = createResults(leaseAssignment(client));
    Path log = directory.resolve("log");
    Acknowledgement stored =
        Acknowledgement.createEntry(
            completed, client.completeBatches(List.of(completed)).get(0), 0, 0);
    stored.appendLine(log);
    while (client.listCampaigns().get(0).state() == CampaignState.RUNNING) {
      Thread.sleep(20);
    }
    assertThat(LedgerAudit.auditCampaign(client, campaignId, List.of(log), Duration.ZERO))
        .isEqualTo(new LedgerAudit(1, 1, 0, 0, 0, 0));
    stored.appendLine(log);
    Acknowledgement.createEntry(
            new Completion(
                new Batch(campaignId, 0, 1, 1),
                completed.digest(),
                false,
                completed.encodedResults()),
            CompletionOutcome.STORED,
            0,
            0)
        .appendLine(log);
    assertThat(LedgerAudit.auditCampaign(client, campaignId, List.of(log), Duration.ZERO))
        .isEqualTo(new LedgerAudit(1, 2, 1, 1, 0, 0));
  }

  @Test
  void publishesOpenRoundsAgainAfterLedgerLostThem() throws Exception {
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    submitCampaign(client, 1, 0);
    Batch batch = leaseAssignment(client).batch();
    ledger
        .database()
        .runTransaction(
            transaction ->
                transaction.executeUpdate("DELETE FROM pending_batch")
                    + transaction.executeUpdate("UPDATE campaign SET planned_round_count = 0"));
    assertThat(leaseAssignment(client).batch()).isEqualTo(batch);
  }

  @Test
  void refusesCampaignWhoseJarLedgerLacks() {
    CampaignSpecification specification =
        new CampaignSpecification(
            "raft",
            "build",
            "runs: 1",
            new TreeMap<>(),
            List.of(SEED),
            List.of("0".repeat(64)),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    assertThatThrownBy(
            () ->
                createClient(settings.submitterToken(), CHECKER_ID)
                    .submitCampaign(new Messages.Submission("0".repeat(12), specification, 0, 0)))
        .hasMessageContaining("the ledger lacks the jar");
  }

  @Test
  void countsResultsOfOpenRoundsAtTimeLimit() throws Exception {
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    String campaignId = submitCampaign(client, 100, 0);
    // The first batch is never completed, so no round closes.
    leaseAssignment(client);
    Completion completed = createResults(leaseAssignment(client));
    Path log = directory.resolve("log");
    Acknowledgement.createEntry(completed, client.completeBatches(List.of(completed)).get(0), 0, 0)
        .appendLine(log);
    assertThatThrownBy(
            () -> LedgerAudit.auditCampaign(client, campaignId, List.of(log), Duration.ZERO))
        .hasMessageContaining("is running");
    client.changeCampaign(campaignId, "expire");
    assertThat(LedgerAudit.auditCampaign(client, campaignId, List.of(log), Duration.ZERO))
        .isEqualTo(new LedgerAudit(1, 1, 0, 0, 0, 0));
    List<Long> reportedRunIds = new ArrayList<>();
    RemoteRunner runner =
        new RemoteRunner(
            client,
            new RemoteRunner.Settings(campaignId, null, Duration.ofSeconds(30), line -> {}),
            client.fetchSpecification(campaignId).createCampaign(),
            null,
            null);
    assertThat(
            runner
                .runCampaign(
                    null,
                    (totals, round, results) ->
                        reportedRunIds.addAll(
                            results.stream().map(result -> result.runId()).toList()))
                .getCompletedCount())
        .isEqualTo(completed.batch().runCount());
    assertThat(reportedRunIds).startsWith(completed.batch().firstRunId());
  }

  private void restartWithoutTls() {
    coordinator.close();
    coordinator =
        new Coordinator(
            new CoordinatorSettings(
                "127.0.0.1", 0, null, settings.submitterToken(), settings.workerToken()),
            ledger,
            CHECKER_ID,
            MAX_EXCHANGE_COUNT * WorkRoutes.MIN_EXCHANGE_KIB);
  }

  private void waitForMetric(String text) throws Exception {
    while (!fetchPage("/metrics", settings.workerToken().formatHeader()).body().contains(text)) {
      Thread.sleep(20);
    }
  }

  private void waitForPendingExchanges(int exchangeCount) throws Exception {
    waitForMetric(
        "crashpoint_exchanges_pending_bytes "
            + 1024.0 * exchangeCount * WorkRoutes.MIN_EXCHANGE_KIB);
  }

  /** Unlike a {@link CoordinatorClient}'s, this exchange has no timeout. */
  private Future<HttpResponse<byte[]>> startExchange(Completion completed) {
    byte[] body = Codec.encodeValue(new Completion[] {completed});
    return HttpClient.newHttpClient()
        .sendAsync(
            HttpRequest.newBuilder(coordinator.getUrl().resolve("/v1/work/results"))
                .header("Authorization", settings.workerToken().formatHeader())
                .header(Messages.CHECKER_HEADER, CHECKER_ID)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build(),
            HttpResponse.BodyHandlers.ofByteArray());
  }

  private static Completion createResults(Messages.Assignment assignment) {
    return Completion.packResults(
        assignment.batch(),
        assignment.tasks().stream()
            .map(task -> SmallResults.createResult(task, SEED, 200_000_000))
            .toList());
  }

  private HttpResponse<String> fetchPage(String path, String authorization) throws Exception {
    return HttpClient.newHttpClient()
        .send(
            HttpRequest.newBuilder(coordinator.getUrl().resolve(path))
                .header("Authorization", authorization)
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }

  private CoordinatorClient createClient(AccessToken token, String checkerId) {
    return new CoordinatorClient(
        List.of(coordinator.getUrl()),
        token,
        directory.resolve("config/worker/tls.crt"),
        checkerId);
  }

  private static String submitCampaign(CoordinatorClient client, long runCount, int priority)
      throws Exception {
    CampaignSpecification specification =
        new CampaignSpecification(
            "raft",
            "build",
            "full_size: true",
            new TreeMap<>(Map.of("RUNS", runCount)),
            List.of(SEED),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    return client.submitCampaign(
        new Messages.Submission(
            HexFormat.of().toHexDigits(runCount, 12), specification, priority, 0));
  }

  private static Messages.Assignment leaseAssignment(CoordinatorClient client) throws Exception {
    List<Messages.Assignment> assignments = List.of();
    while (assignments.isEmpty()) {
      assignments = leaseBatches(client, 1);
    }
    return assignments.get(0);
  }

  private static List<Messages.Assignment> leaseBatches(CoordinatorClient client, int batchCount)
      throws Exception {
    return client
        .leaseBatches(
            new Messages.LeaseRequest("worker", "", batchCount, batchCount, true, Map.of()))
        .assignments();
  }
}
