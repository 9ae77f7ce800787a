package io.crashpoint.fleet.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.fleet.SyntheticCampaign;
import io.crashpoint.fleet.client.TeamClient;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.TeamTable;
import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.TeamToken;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the tokens of teams allow. */
@Timeout(120)
final class TeamAccessTest {
  private static final String CHECKER_ID = "checker";
  private static final String CAMPAIGN_ID = "0".repeat(12);

  @TempDir private Path directory;
  private CoordinatorSettings settings;
  private Ledger ledger;
  private Coordinator coordinator;
  private TeamClient operator;

  @BeforeEach
  void startCoordinator() throws Exception {
    settings = CoordinatorSettings.readDirectory(directory, "127.0.0.1", 0);
    ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory));
    coordinator = new Coordinator(settings, ledger, CHECKER_ID, Duration.ofDays(1));
    operator = new TeamClient(createClient(settings.submitterToken()), Duration.ZERO);
  }

  @AfterEach
  void stopCoordinator() {
    coordinator.close();
    ledger.close();
  }

  @Test
  void letsOnlyOwnTeamAndOperatorCancel() throws Exception {
    CoordinatorClient owner = createClient(createToken("payments", false));
    owner.submitCampaign(CAMPAIGN_ID, SyntheticCampaign.listTasks("0"));
    CoordinatorClient other = createClient(createToken("search", false));
    assertThatThrownBy(() -> other.changeCampaign(CAMPAIGN_ID, "cancel"))
        .hasMessageContaining("belongs to another team");
    assertThatThrownBy(() -> other.changeCampaign(CAMPAIGN_ID, "delete"))
        .hasMessageContaining("needs the submitter token");
    assertThat(other.fetchStatus(CAMPAIGN_ID).state()).isEqualTo(CampaignState.RUNNING);
    owner.changeCampaign(CAMPAIGN_ID, "cancel");
    String second = owner.submitCampaign("1".repeat(12), SyntheticCampaign.listTasks("0"));
    operator.client().changeCampaign(second, "cancel");
    assertThat(owner.listCampaigns()).allMatch(status -> status.state() == CampaignState.CANCELLED);
  }

  @Test
  void letsReadOnlyTokenDownloadAndChangeNothing() throws Exception {
    CoordinatorClient owner = createClient(createToken("payments", false));
    String hash = owner.uploadArtifact(new byte[] {1});
    Submission finished = createFinishedSubmission();
    owner.submitCampaign(CAMPAIGN_ID, finished);
    AccessToken token = createToken("payments", true);
    CoordinatorClient reader = createClient(token);
    assertThat(reader.fetchArtifact(hash)).containsExactly(1);
    assertThat(fetchPage("/", token).body()).contains("team <b>payments</b>");
    assertThatThrownBy(() -> reader.uploadArtifact(new byte[1])).hasMessageContaining("read-only");
    assertThatThrownBy(() -> reader.submitCampaign("1".repeat(12), finished))
        .hasMessageContaining("read-only");
    assertThatThrownBy(() -> reader.changeCampaign(CAMPAIGN_ID, "cancel"))
        .hasMessageContaining("read-only");

    reader.changeCampaign(CAMPAIGN_ID, "report");
    assertThat(owner.submitCampaign("1".repeat(12), finished)).isEqualTo(CAMPAIGN_ID);
    owner.changeCampaign(CAMPAIGN_ID, "report");
    assertThat(owner.submitCampaign("1".repeat(12), finished)).isNotEqualTo(CAMPAIGN_ID);
  }

  @Test
  void refusesTeamAsWorkerAndAsOperator() throws Exception {
    AccessToken token = createToken("payments", false);
    CoordinatorClient client = createClient(token);
    assertThatThrownBy(
            () ->
                client.exchangeTasks(
                    new Exchange.Request("worker", 1, List.of(), List.of(), 1, 0, Map.of(), false)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("needs the worker token");
    for (AccessToken other : List.of(token, settings.workerToken())) {
      TeamClient teams = new TeamClient(createClient(other), Duration.ZERO);
      assertThatThrownBy(teams::listTokens).hasMessageContaining("403");
      assertThatThrownBy(() -> teams.registerToken(AccessToken.createTeamToken(), "new", false))
          .hasMessageContaining("403");
      assertThatThrownBy(() -> teams.revokeToken(operator.listTokens().get(0).getId()))
          .hasMessageContaining("403");
      assertThatThrownBy(() -> teams.changeLimits(new TeamTable.Limits("payments", 100, 99)))
          .hasMessageContaining("403");
      assertThat(fetchPage("/v1/backup", other).statusCode()).isEqualTo(403);
    }
  }

  @Test
  void revokesTokenOnEveryCoordinatorForGood() throws Exception {
    AccessToken token = createToken("payments", false);
    try (Coordinator second = new Coordinator(settings, ledger, CHECKER_ID, Duration.ofDays(1))) {
      CoordinatorClient client =
          new CoordinatorClient(List.of(second.getUrl()), token, null, CHECKER_ID);
      assertThat(client.listCampaigns()).isEmpty();
      operator.revokeToken(operator.listTokens().get(0).getId());
      assertThatThrownBy(client::listCampaigns).hasMessageContaining("401");
    }
    assertThat(operator.registerToken(token, "payments", false).revoked()).isTrue();
    assertThat(fetchPage("/", token).statusCode()).isEqualTo(401);
    assertThatThrownBy(() -> operator.revokeToken("%")).hasMessageContaining("no token has the id");
  }

  @Test
  void storesOnlyHashOfToken() throws Exception {
    AccessToken token = createToken("payments", false);
    TeamToken stored = operator.listTokens().get(0);
    StringBuilder content = new StringBuilder();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        content.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    assertThat(content.indexOf(stored.hash())).isNotNegative();
    assertThat(content.indexOf(token.getValue().substring(20))).isNegative();
    assertThat(fetchPage("/", AccessToken.createTeamToken()).statusCode()).isEqualTo(401);
  }

  @Test
  void refusesTeamNameThatIsNotPlainOrIsReserved() {
    for (String name : List.of("", "Payments", "<b>", "a\"} 1\n", "a".repeat(41))) {
      assertThatThrownBy(() -> createToken(name, false)).hasMessageContaining("a team's name must");
    }
    assertThatThrownBy(() -> createToken("operator", false))
        .hasMessageContaining("is that of the submitter token");
  }

  @Test
  void servesMetricsOfEachTeamFromItsCreation() throws Exception {
    AccessToken token = createToken("payments", true);
    assertThat(fetchPage("/metrics/teams", token).body())
        .contains(
            "crashpoint_team_campaigns_started_total{team=\"payments\"} 0.0",
            "crashpoint_team_queue_seconds_total{team=\"payments\"} 0.0",
            "crashpoint_team_cpu_seconds_total{team=\"operator\"} 0.0",
            "crashpoint_team_findings_total{team=\"payments\"} 0.0");
  }

  private static Submission createFinishedSubmission() {
    MergeResult plan =
        new MergeResult(
            new byte[0],
            List.of(),
            null,
            false,
            SyntheticCampaign.listTasks().plan().progress(),
            new CampaignOutcome("pass", "", List.of(), new TreeMap<>()));
    return new Submission("key", new byte[0], List.of(), Map.of(), 0, null, 1, Map.of(), plan);
  }

  private AccessToken createToken(String teamName, boolean readOnly) throws Exception {
    AccessToken token = AccessToken.createTeamToken();
    operator.registerToken(token, teamName, readOnly);
    return token;
  }

  private CoordinatorClient createClient(AccessToken token) {
    return new CoordinatorClient(List.of(coordinator.getUrl()), token, null, CHECKER_ID);
  }

  private HttpResponse<String> fetchPage(String path, AccessToken token) throws Exception {
    return HttpClient.newHttpClient()
        .send(
            HttpRequest.newBuilder(coordinator.getUrl().resolve(path))
                .header("Authorization", token.formatHeader())
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }
}
