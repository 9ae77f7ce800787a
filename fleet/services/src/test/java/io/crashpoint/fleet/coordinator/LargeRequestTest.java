package io.crashpoint.fleet.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.fleet.SyntheticCampaign;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.task.Submission;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Requests and files beyond the limit of one request. */
@Timeout(120)
final class LargeRequestTest {
  private CoordinatorSettings settings;
  private Ledger ledger;
  private Coordinator coordinator;

  @BeforeEach
  void startCoordinator(@TempDir Path directory) throws Exception {
    settings = CoordinatorSettings.readDirectory(directory, "127.0.0.1", 0);
    ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
    coordinator = new Coordinator(settings, ledger, "checker", Duration.ofDays(1));
  }

  @AfterEach
  void stopCoordinator() {
    coordinator.close();
    ledger.close();
  }

  private CoordinatorClient createClient(AccessToken token) {
    return new CoordinatorClient(List.of(coordinator.getUrl()), token, null, "checker");
  }

  @Test
  void refusesRequestThatExpandsWithoutBound() throws Exception {
    byte[] plain = Codec.encodeValue(SyntheticCampaign.listTasks());
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    compressed.write(2);
    try (DeflaterOutputStream output = new DeflaterOutputStream(compressed)) {
      output.write(plain, 1, plain.length - 1);
    }
    HttpRequest request =
        HttpRequest.newBuilder(coordinator.getUrl().resolve("/v1/campaigns?id=" + "0".repeat(12)))
            .header("Authorization", settings.submitterToken().formatHeader())
            .header(CoordinatorClient.CHECKER_HEADER, "checker")
            .POST(HttpRequest.BodyPublishers.ofByteArray(compressed.toByteArray()))
            .build();
    assertThat(
            CoordinatorClient.createHttpClient(null)
                .send(request, HttpResponse.BodyHandlers.ofString())
                .body())
        .contains("not compressed");
    assertThatThrownBy(
            () ->
                createClient(settings.submitterToken())
                    .fetchArtifactPage(Collections.nCopies(6_000_000, "")))
        .hasMessageContainingAll("400", "Token count");
  }

  @Test
  void storesFileBeyondRequestLimitForAsLongAsItsCampaign() throws Exception {
    byte[] content = new byte[CoordinatorClient.MAX_REQUEST_BYTES + 1];
    content[ArtifactTable.PART_BYTES] = 1;
    CoordinatorClient client = createClient(settings.submitterToken());
    Duration timeout = Duration.ofMinutes(1);
    String hash = client.retryRequest(timeout, () -> client.uploadArtifact(content));
    String campaignId = "0".repeat(12);
    client.submitCampaign(
        campaignId,
        new Submission(
            "key",
            new byte[0],
            List.of(hash),
            Map.of(),
            0,
            null,
            1,
            Map.of(),
            SyntheticCampaign.listTasks("0").plan()));
    pruneUnusedArtifacts();
    assertThat(client.retryRequest(timeout, () -> client.fetchArtifactPage(List.of(hash))))
        .singleElement()
        .matches(fetched -> Arrays.equals(fetched, content));

    CoordinatorClient worker = createClient(settings.workerToken());
    assertThat(worker.retryRequest(timeout, () -> worker.uploadArtifact(campaignId, content)))
        .isEqualTo(hash);

    ledger.campaigns().deleteCampaign(campaignId);
    pruneUnusedArtifacts();
    assertThatThrownBy(() -> client.retryRequest(timeout, () -> client.fetchArtifact(hash)))
        .hasMessageContaining("404");
  }

  private void pruneUnusedArtifacts() {
    ledger
        .database()
        .runTransaction(
            transaction -> transaction.executeUpdate("UPDATE artifact SET uploaded_at = 0"));
    ledger.campaigns().pruneCampaigns(Duration.ofDays(1));
  }
}
