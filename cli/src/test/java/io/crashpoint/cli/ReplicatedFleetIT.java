package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three real coordinators with a replicated ledger. */
@Tag("long")
final class ReplicatedFleetIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestFleet fleet;

  @BeforeEach
  void createFleet() {
    fleet = new TestFleet(directory);
  }

  @AfterEach
  void stopFleet() throws Exception {
    fleet.close();
  }

  @Test
  void finishesCampaignThroughFaultsOfLeaderAndRestoresItsBackup() throws Exception {
    Process supervisor = fleet.startFleet("replicated", 3, 0);
    fleet.startWorker("first", fleet.createProxies());
    fleet.startWorker("second", fleet.createProxies());
    Process check = fleet.startCampaign(1_000);
    fleet.waitForProgress();

    List<ProcessHandle> paused = fleet.listProcesses("coordinator-" + fleet.findLeader());
    TestFleet.sendSignal("STOP", paused);
    fleet.waitForProgress();
    TestFleet.sendSignal("CONT", paused);
    fleet.waitUntilHealthy();

    int leaderId = fleet.findLeader();
    List<ProcessHandle> killed = fleet.listProcesses("coordinator-" + leaderId);
    TestFleet.sendSignal("STOP", killed);
    Files.move(directory.resolve("fleet/config/replica-" + leaderId), directory.resolve("lost"));
    TestFleet.sendSignal("KILL", killed);
    fleet.waitUntilHealthy();
    assertThat(check.isAlive()).as("the campaign outlasts the faults").isTrue();
    assertThat(fleet.finishAndAuditCampaign(check, "first", "second").get("clean").asBoolean())
        .isTrue();

    String campaignId = fleet.readCampaignId("check");
    fleet
        .getLauncher()
        .runCommand("fleet", "backup", "backup.db", "--coordinator", fleet.getUrls())
        .assertStatus(0);
    supervisor.destroy();
    supervisor.waitFor();
    Files.move(directory.resolve("fleet"), directory.resolve("earlier"));
    fleet.startFleet("replicated", 3, 0, "--from", "backup.db");
    fleet
        .getLauncher()
        .runCommand(
            "check",
            "--attach",
            campaignId,
            "--output",
            "restored",
            "--coordinator",
            fleet.getUrls())
        .assertStatus(0);
    assertThat(directory.resolve("restored/runs.ndjson"))
        .hasSameTextualContentAs(directory.resolve("local/runs.ndjson"));
  }

  @Test
  void followerServesPagesAndRefusesWrongTokens() throws Exception {
    fleet.startFleet("replicated", 3, 0);
    int followerId = (fleet.findLeader() + 1) % 3;
    String token = readToken("submitter");
    HttpResponse<String> page = fleet.sendRequest(followerId, "/?filter=a%20b", token);
    assertThat(page.statusCode()).isEqualTo(200);
    assertThat(page.body()).contains("a b");
    assertThat(page.headers().map().get("content-type"))
        .singleElement()
        .asString()
        .startsWith("text/html");
    assertThat(fleet.sendRequest(followerId, "/", "wrong").headers().firstValue("WWW-Authenticate"))
        .isPresent();
    assertThat(fleet.sendRequest(followerId, "/v1/campaigns", readToken("worker")).statusCode())
        .isEqualTo(403);
    assertThat(fleet.sendRequest(followerId, "/v1/backup", readToken("worker")).statusCode())
        .isEqualTo(403);
    assertThat(fleet.sendRequest(followerId, "/v1/peer/version", token).statusCode())
        .isEqualTo(401);

    // Without --replica it would start an empty SQLite ledger.
    fleet
        .getLauncher()
        .runCommand("coordinator", "--data", "fleet/config/coordinator")
        .assertStatus(2);
    fleet
        .getLauncher()
        .runCommand("fleet", "init", "--data", "fleet/config", "a,b,c")
        .assertStatus(2);
    assertThat(directory.resolve("fleet/config/coordinator/tls.crt")).doesNotExist();
  }

  private String readToken(String role) throws IOException {
    return Files.readString(directory.resolve("fleet/config/coordinator/" + role + ".token"))
        .strip();
  }
}
