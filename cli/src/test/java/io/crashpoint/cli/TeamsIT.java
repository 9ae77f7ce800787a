package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A team's token on three coordinators with a replicated ledger, from creation to revocation. */
@Tag("long")
final class TeamsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void runsCheckOfTeamAndRevokesItsToken() throws Exception {
    try (TestFleet fleet = new TestFleet(directory)) {
      fleet.startFleet("replicated", 3, 0);
      fleet.startWorker("worker", fleet.createProxies());
      String urls = fleet.getUrls();
      Launcher operator = fleet.getLauncher();
      String token =
          operator
              .runCommand("fleet", "token", "create", "--team", "payments", "--coordinator", urls)
              .assertStatus(0)
              .output()
              .strip();
      operator
          .runCommand("fleet", "team", "payments", "--share", "5%", "--coordinator", urls)
          .assertStatus(0);
      Launcher team = new Launcher(directory, Map.of("CRASHPOINT_TOKEN", token));
      team.writeFile("campaign.yaml", TestFleet.SHORT_TASKS + "runs: 50");
      team.runCommand("check", "campaign.yaml", "--priority", 99, "--coordinator", urls)
          .assertStatus(2);
      team.runCommand("check", "campaign.yaml", "--coordinator", urls).assertStatus(0);

      String campaignId = fleet.listCampaigns().get(0).id();
      for (String url : urls.split(",")) {
        team.runCommand("fleet", "cancel", campaignId, "--coordinator", url).assertStatus(0);
        assertThat(fetchMetrics(url, token).body())
            .contains("crashpoint_team_campaigns_started_total{team=\"payments\"} 1.0")
            .containsPattern("crashpoint_team_cpu_seconds_total\\{team=\"payments\"} [0.]*[1-9]");
      }

      String[] lines =
          operator.runCommand("fleet", "token", "list", "--coordinator", urls).output().split("\n");
      assertThat(lines[1]).matches("[0-9a-f]{12} +submit +5% +1 +payments");
      operator
          .runCommand("fleet", "token", "revoke", lines[1].split(" ")[0], "--coordinator", urls)
          .assertStatus(0);
      for (String url : urls.split(",")) {
        assertThat(fetchMetrics(url, token).statusCode()).isEqualTo(401);
        assertThat(team.runCommand("fleet", "cancel", campaignId, "--coordinator", url).errors())
            .contains("or a revoked one");
      }
    }
  }

  private static HttpResponse<String> fetchMetrics(String url, String token) throws Exception {
    return HttpClient.newHttpClient()
        .send(
            HttpRequest.newBuilder(URI.create(url + "/metrics/teams"))
                .header("Authorization", "Bearer " + token)
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }
}
