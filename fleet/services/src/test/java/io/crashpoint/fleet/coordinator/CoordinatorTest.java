package io.crashpoint.fleet.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.fleet.FleetSetup;
import io.crashpoint.fleet.SyntheticCampaign;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import io.crashpoint.task.TaskResult;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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
  private static final Duration RETENTION = Duration.ofDays(1);

  @TempDir private Path directory;
  private CoordinatorSettings settings;
  private Ledger ledger;
  private Coordinator coordinator;

  @BeforeEach
  void startCoordinator() throws Exception {
    new FleetSetup(directory.resolve("config")).createSecrets(List.of("127.0.0.1"));
    settings =
        CoordinatorSettings.readDirectory(directory.resolve("config/coordinator"), "127.0.0.1", 0);
    ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
    coordinator = new Coordinator(settings, ledger, CHECKER_ID, RETENTION);
  }

  @AfterEach
  void stopCoordinator() {
    coordinator.close();
    ledger.close();
  }

  @Test
  void refusesWrongTokenRoleAndBuild() throws Exception {
    AccessToken wrongToken = AccessToken.readOrCreateFile(directory.resolve("wrong.token"));
    assertThatThrownBy(() -> leaseTask(createClient(wrongToken, CHECKER_ID)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("401");
    assertThatThrownBy(() -> submitCampaign(createClient(settings.workerToken(), CHECKER_ID), 1))
        .hasMessageContaining("403");
    assertThatThrownBy(() -> leaseTask(createClient(settings.workerToken(), "other")))
        .hasMessageContaining("use one build everywhere");
  }

  @Test
  void sendsNoStatusToOtherBuild() throws Exception {
    CoordinatorClient client = createClient(settings.submitterToken(), "other");
    assertThatThrownBy(client::listCampaigns).hasMessageContaining("use one build everywhere");
    assertThatThrownBy(() -> client.fetchStatus("0".repeat(12)))
        .hasMessageContaining("use one build everywhere");
  }

  @Test
  void requiresTrustedTlsOffLoopback() throws Exception {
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
    new FleetSetup(directory.resolve("other")).createSecrets(List.of("127.0.0.1"));
    CoordinatorClient distrusting =
        new CoordinatorClient(
            List.of(coordinator.getUrl()),
            settings.submitterToken(),
            directory.resolve("other/worker/tls.crt"),
            CHECKER_ID);
    assertThatThrownBy(distrusting::listCampaigns).hasMessageContaining("SSLHandshakeException");
  }

  @Test
  void refusesOversizedAndMalformedRequests() throws Exception {
    restartWithoutTls();
    byte[] oversized = new byte[CoordinatorClient.MAX_REQUEST_BYTES + 1];
    assertThatThrownBy(
            () ->
                createClient(settings.submitterToken(), CHECKER_ID)
                    .postValue("campaigns", oversized, String.class))
        .hasMessageContaining("the fleet's limit");
    // The coordinator may close the connection before the whole body is sent.
    assertThat(
            postBody("work/campaigns/0/artifacts", oversized)
                .handle((response, failure) -> failure != null || response.statusCode() == 413)
                .get())
        .isTrue();
    assertThat(ledger.artifacts().findArtifact(ArtifactTable.computeHash(oversized))).isEmpty();
    assertThat(
            postBody("work/exchange", Codec.encodeValue(Map.of("workerId", "a")))
                .get()
                .statusCode())
        .isEqualTo(400);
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
    String campaignId = submitCampaign(createClient(settings.submitterToken(), CHECKER_ID), 100);
    leaseTask(createClient(settings.workerToken(), CHECKER_ID));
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
    for (String path :
        List.of(
            "/",
            "/campaigns/" + campaignId + "/report",
            "/campaigns/" + campaignId + "/summary.json")) {
      assertThat(fetchPage(path, settings.workerToken().formatHeader()).statusCode())
          .isEqualTo(401);
    }
    ledger.close();
    waitUntilUnhealthy();
    assertThat(fetchPage("/", settings.submitterToken().formatHeader()).body())
        .contains("The ledger is unavailable");
  }

  @Test
  void answersHeadRequestsLikeGet() throws Exception {
    restartWithoutTls();
    assertThat(fetchHeadStatus("/health")).isEqualTo(200);
    for (String path : List.of("/", "/metrics", "/v1/campaigns")) {
      assertThat(fetchHeadStatus(path)).isEqualTo(401);
    }
    ledger.close();
    waitUntilUnhealthy();
    assertThat(fetchHeadStatus("/health")).isEqualTo(503);
  }

  private void waitUntilUnhealthy() throws Exception {
    while (fetchPage("/health", "none").statusCode() != 503) {
      Thread.sleep(20);
    }
  }

  private int fetchHeadStatus(String path) throws Exception {
    return HttpClient.newHttpClient()
        .send(
            HttpRequest.newBuilder(coordinator.getUrl().resolve(path))
                .method("HEAD", HttpRequest.BodyPublishers.noBody())
                .build(),
            HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  @Test
  void triesEveryCoordinatorBeforeGivingUp() throws Exception {
    // This address fails, since the coordinator expects TLS there.
    URI failingUrl = URI.create("http://127.0.0.1:" + coordinator.getUrl().getPort());
    for (int index = 0; index < 16; index++) {
      CoordinatorClient client =
          new CoordinatorClient(
              List.of(failingUrl, coordinator.getUrl()),
              settings.submitterToken(),
              directory.resolve("config/worker/tls.crt"),
              CHECKER_ID);
      assertThat(client.retryRequest(Duration.ZERO, client::listCampaigns)).isEmpty();
    }
  }

  @Test
  void refusesExchangesBeyondCapacityUntilCommitsFinish() throws Exception {
    restartWithoutTls();
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    submitCampaign(client, 100);
    List<Completion> accepted = new ArrayList<>();
    while (accepted.size() < MAX_EXCHANGE_COUNT) {
      accepted.add(createResults(leaseTask(client)));
    }
    List<Completion> refused = List.of(createResults(leaseTask(client)));
    waitForPendingExchanges(0);

    FutureTask<List<Future<HttpResponse<byte[]>>>> overload =
        new FutureTask<>(
            () -> {
              List<Future<HttpResponse<byte[]>>> responses =
                  accepted.stream().map(this::startExchange).toList();
              waitForPendingExchanges(MAX_EXCHANGE_COUNT);
              // An IOException, unlike an IllegalArgumentException, makes a worker retry.
              assertThatThrownBy(() -> completeTasks(client, refused))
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
      assertThat(Codec.decodeValue(response.get().body(), Exchange.Response.class).outcomes())
          .containsExactly(CompletionOutcome.STORED);
    }
    assertThat(completeTasks(client, refused)).containsExactly(CompletionOutcome.STORED);
    waitForPendingExchanges(0);
  }

  @Test
  void refusesUploadsBeyondCapacityButRenewsStoredArtifact() throws Exception {
    restartWithoutTls();
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    String hash = client.uploadArtifact(new byte[1]);
    try (Socket slow = new Socket("127.0.0.1", coordinator.getUrl().getPort())) {
      slow.getOutputStream()
          .write(
              "POST /v1/artifacts HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: %s\r\nContent-Length: %s\r\nExpect: 100-continue\r\n\r\n"
                  .formatted(
                      settings.submitterToken().formatHeader(), CoordinatorClient.MAX_REQUEST_BYTES)
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(slow.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 100");
      assertThatThrownBy(() -> client.uploadArtifact(new byte[2])).isInstanceOf(IOException.class);
      assertThat(
              client.retryRequest(Duration.ofSeconds(10), () -> client.uploadArtifact(new byte[1])))
          .isEqualTo(hash);
    }
    assertThat(client.retryRequest(Duration.ofMinutes(1), () -> client.uploadArtifact(new byte[2])))
        .isNotEqualTo(hash);
    assertThat(client.fetchArtifact(client.uploadArtifact(new byte[0]))).isEmpty();
  }

  @Test
  void releasesCapacityWhenCommitFails() throws Exception {
    restartWithoutTls();
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    submitCampaign(client, 100);
    List<Completion> completed = List.of(createResults(leaseTask(client)));
    ledger.close();
    for (int index = 0; index <= MAX_EXCHANGE_COUNT; index++) {
      assertThatThrownBy(() -> completeTasks(client, completed))
          .hasMessageContaining("503")
          .hasMessageNotContaining("too many exchanges");
    }
    waitForPendingExchanges(0);
  }

  @Test
  void refusesCampaignWhoseArtifactLedgerLacks() {
    Submission submission =
        new Submission(
            "key",
            new byte[0],
            List.of("0".repeat(64)),
            Map.of(),
            0,
            null,
            1,
            Map.of(),
            SyntheticCampaign.listTasks().plan());
    assertThatThrownBy(
            () ->
                createClient(settings.submitterToken(), CHECKER_ID)
                    .submitCampaign("0".repeat(12), submission))
        .hasMessageContaining("the ledger lacks the artifact");
    assertThat(ledger.campaigns().listCampaigns(CampaignStatus.Position.START)).isEmpty();
  }

  @Test
  void servesOutputFilesAtTheirRelativePaths() throws Exception {
    restartWithoutTls();
    CoordinatorClient client = createClient(settings.submitterToken(), CHECKER_ID);
    String campaignId = submitCampaign(client, 0);
    String hash = client.uploadArtifact(campaignId, "content".getBytes(StandardCharsets.UTF_8));
    CampaignOutcome outcome =
        new CampaignOutcome(
            "pass",
            "",
            List.of(),
            new TreeMap<>(Map.of("report.html", hash, "findings/a b.yaml", hash)));
    completeTasks(
        client,
        List.of(
            new Completion(
                leaseTask(client),
                null,
                new MergeResult(
                    new byte[0],
                    List.of(),
                    null,
                    false,
                    new CampaignProgress(0, 0, 0, 0, 0, 0, List.of()),
                    outcome),
                null)));
    String page = "/campaigns/" + campaignId;
    String authorization = settings.submitterToken().formatHeader();
    assertThat(fetchPage(page, authorization).body())
        .contains(page + "/findings/a%20b.yaml", "&lt;1&gt;");
    for (String path : List.of("/report", "/report.html", "/findings/a%20b.yaml")) {
      assertThat(fetchPage(page + path, authorization).body()).isEqualTo("content");
    }
    assertThat(fetchPage(page + "/absent", authorization).statusCode()).isEqualTo(404);
  }

  private void restartWithoutTls() {
    coordinator.close();
    coordinator =
        new Coordinator(
            new CoordinatorSettings(
                "127.0.0.1", 0, null, settings.submitterToken(), settings.workerToken()),
            ledger,
            Replication.NONE,
            CHECKER_ID,
            RETENTION,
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
    return postBody("work/exchange", Codec.encodeValue(createRequest(List.of(completed), 0)));
  }

  private CompletableFuture<HttpResponse<byte[]>> postBody(String path, byte[] body) {
    return HttpClient.newHttpClient()
        .sendAsync(
            HttpRequest.newBuilder(coordinator.getUrl().resolve("/v1/" + path))
                .header("Authorization", settings.workerToken().formatHeader())
                .header(CoordinatorClient.CHECKER_HEADER, CHECKER_ID)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build(),
            HttpResponse.BodyHandlers.ofByteArray());
  }

  private static Completion createResults(Lease lease) {
    return new Completion(lease, new TaskResult(new byte[0], new byte[0], 7, false), null, null);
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

  private static String submitCampaign(CoordinatorClient client, int taskCount) throws Exception {
    return client.submitCampaign(
        "0".repeat(12),
        SyntheticCampaign.listTasks(Collections.nCopies(taskCount, "0").toArray(String[]::new)));
  }

  private static Lease leaseTask(CoordinatorClient client) throws Exception {
    return client.exchangeTasks(createRequest(List.of(), 1)).leases().get(0);
  }

  private static List<CompletionOutcome> completeTasks(
      CoordinatorClient client, List<Completion> completions) throws Exception {
    return client.exchangeTasks(createRequest(completions, 0)).outcomes();
  }

  private static Exchange.Request createRequest(List<Completion> completions, int freeThreadCount) {
    return new Exchange.Request(
        UUID.randomUUID().toString(),
        1,
        completions,
        List.of(),
        freeThreadCount,
        0,
        Map.of(),
        false);
  }
}
