package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.message.CampaignStatus;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.sqlite.SQLiteJDBCLoader;

/**
 * Real coordinators and workers on SQLite. {@link ReplicatedFleetIT} covers the replicated store.
 */
@Tag("long")
final class FleetIT {
  @TempDir private Path directory;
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
  void losesAndRepeatsNothingWhileWorkersCoordinatorsAndClientFail() throws Exception {
    fleet.startFleet("sqlite", 1, 0);
    List<FaultProxy> firstRoute = fleet.createProxies();
    List<FaultProxy> secondRoute = fleet.createProxies();
    Process first = fleet.startWorker("first", firstRoute);
    Process check = fleet.startCampaign(300);
    fleet.waitForProgress();

    for (String name :
        List.of("first/0", "first.ndjson", "fleet/logs", "fleet/config/coordinator/ledger.db")) {
      TestFleet.waitUntil(name + " exists", () -> Files.exists(directory.resolve(name)));
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
          .as(name)
          .endsWith("------");
    }

    // Lose acknowledgements, then kill the worker, so that it resends from its spool. It is
    // alone, because the results of another worker could keep it busy with merges until the end.
    TestFleet.waitUntil(
        "an acknowledgement is lost", () -> dropAcknowledgement("first", firstRoute));
    first.destroyForcibly().waitFor();
    firstRoute.forEach(proxy -> proxy.setMode(FaultProxy.Mode.THROTTLE));
    fleet.startWorker("first", firstRoute);

    Process second = fleet.startWorker("second", secondRoute);
    TestFleet.waitUntil(
        "the second worker has a result", () -> Files.exists(directory.resolve("second.ndjson")));
    List<ProcessHandle> stale = TestFleet.listTree(second.toHandle());
    TestFleet.sendSignal("STOP", stale);
    fleet.waitForProgress();
    try (Stream<Path> spools = Files.list(directory.resolve("second/0/spool"))) {
      Path spool = spools.findFirst().orElseThrow();
      Files.move(spool, directory.resolve("unwritable-spool"));
    }
    TestFleet.sendSignal("CONT", stale);

    secondRoute.forEach(proxy -> proxy.setMode(FaultProxy.Mode.PARTITION));
    TestFleet.sendSignal("KILL", fleet.listProcesses("coordinator-0"));
    fleet.waitForProgress();
    secondRoute.forEach(proxy -> proxy.setMode(FaultProxy.Mode.THROTTLE));

    check.destroyForcibly().waitFor();
    check = fleet.startCampaign(300);
    TestFleet.waitUntil(
        "the client attaches",
        () -> fleet.readLog("check").split(fleet.readCampaignId("check")).length == 3);
    TestFleet.waitUntil(
        "the worker finds its spool unwritable",
        () -> fleet.readLog("second").contains("kept in memory only"));
    assertThat(
            fleet
                .finishAndAuditCampaign(check, "first", "second")
                .get("repeated_task_count")
                .asLong())
        .isPositive();
  }

  /**
   * Drops responses, and returns whether the worker's spool now holds a result that the ledger has
   * stored. If they only answered heartbeats or merges, it forwards responses again.
   */
  private boolean dropAcknowledgement(String workerName, List<FaultProxy> route) throws Exception {
    int expectedCount = route.stream().mapToInt(FaultProxy::getDroppedCount).sum() + 3;
    route.forEach(proxy -> proxy.setMode(FaultProxy.Mode.DROP_RESPONSES));
    TestFleet.waitUntil(
        "responses are dropped",
        () -> route.stream().mapToInt(FaultProxy::getDroppedCount).sum() >= expectedCount);
    List<String> storedNames = queryLedger("SELECT campaign_id || '-' || id FROM finished_task");
    try (Stream<Path> files = Files.walk(directory.resolve(workerName + "/0/spool"))) {
      if (files.anyMatch(file -> storedNames.contains(file.getFileName().toString()))) {
        return true;
      }
    }
    route.forEach(proxy -> proxy.setMode(FaultProxy.Mode.THROTTLE));
    // A worker repeats a failed request within this time.
    Thread.sleep(500);
    return false;
  }

  private List<String> queryLedger(String sql) {
    try (Database database =
        Database.openUrl(Ledger.createSqliteUrl(directory.resolve("fleet/config/coordinator")))) {
      return database.runTransaction(
          transaction -> transaction.queryRows(sql, row -> row.getString(1)));
    }
  }

  @Test
  void workerSendsItsResultsAndReleasesItsLeasesOnSigterm() throws Exception {
    fleet.startFleet("sqlite", 1, 0);
    List<FaultProxy> route = fleet.createProxies();
    Process stopped = fleet.startWorker("stopped", route);
    Process check = fleet.startCampaign(100);
    fleet.waitForProgress();
    List<ProcessHandle> processes = TestFleet.listTree(stopped.toHandle());

    stopped.destroy();

    assertThat(stopped.waitFor(25, TimeUnit.SECONDS)).isTrue();
    assertThat(stopped.exitValue()).as(fleet.readLog("stopped")).isZero();
    TestFleet.waitUntil(
        "the executor has ended",
        () -> processes.stream().allMatch(process -> process.info().command().isEmpty()));
    try (Stream<Path> files = Files.walk(directory.resolve("stopped/0/spool"))) {
      assertThat(files.filter(Files::isRegularFile)).isEmpty();
    }
    assertThat(queryLedger("SELECT id FROM open_task WHERE worker_id <> ''")).isEmpty();
    // This worker cannot start, so it must not look ready.
    assertThat(directory.resolve("stopped/ready")).exists();
    fleet
        .getLauncher()
        .runCommand(
            "worker",
            "--data",
            "stopped",
            "--java-option=-Xmx161m",
            "--coordinator",
            fleet.getUrls())
        .assertStatus(2);
    assertThat(directory.resolve("stopped/ready")).doesNotExist();

    fleet.startWorker("successor", route);
    JsonNode audit = fleet.finishAndAuditCampaign(check, "stopped", "successor");
    assertThat(audit.get("acknowledged_task_count").asLong())
        .isPositive()
        .isEqualTo(audit.get("ledger_task_count").asLong());
    assertThat(fleet.countRuns("remote")).isEqualTo(100);
    assertThat(fleet.listCampaigns().get(0).activity().searchEnded()).isTrue();
  }

  @Test
  void neverPassesWithoutWorkersOrResults() throws Exception {
    fleet.startFleet("sqlite", 1, 0);
    Launcher launcher = fleet.getLauncher();
    String urls = fleet.getUrls();
    launcher
        .runCommand("check", "--time-limit", "2s", "--contact-timeout", "4s", "--coordinator", urls)
        .assertStatus(3);
    Launcher.Result queued =
        launcher
            .runCommand("check", "--contact-timeout", "2s", "--coordinator", urls)
            .assertStatus(3);
    assertThat(queued.errors()).contains("no worker contacted");
    assertThat(launcher.runCommand("fleet", "list", "--coordinator", urls).output())
        .contains("stalled");
    launcher
        .runCommand(
            "fleet",
            "cancel",
            "--coordinator",
            urls,
            queued.errors().replaceFirst("(?s).*campaign ([0-9a-f]{12}).*", "$1"))
        .assertStatus(0);
    assertThat(
            launcher
                .runCommand("fleet", "prune", "--older-than", "0s", "--coordinator", urls)
                .output()
                .lines())
        .hasSize(1);

    Path failureLog = directory.resolve("worker.log");
    Path target = RaftVariantBundle.createBundle(directory, FailingTarget.class);
    fleet.startCommand(
        "worker",
        "worker",
        "--threads",
        1,
        "--run-timeout",
        "8s",
        "--java-option=-Dcrashpoint.failureLog=" + failureLog,
        "--coordinator",
        urls);
    Launcher.Result failed =
        launcher
            .runCommand(
                "check",
                "--target",
                target,
                "--runs",
                1,
                "--output",
                "failing",
                "--coordinator",
                urls)
            .assertStatus(3);
    assertThat(Files.readAllLines(failureLog))
        .filteredOn(line -> line.contains("the executor JVM"))
        .anyMatch(line -> line.contains("exit status 42"))
        .anyMatch(line -> line.contains("exit status 3 "))
        .anyMatch(line -> line.contains("did not finish the run"))
        .hasSizeLessThanOrEqualTo(6);
    assertThat(launcher.readSummary("failing").get("verdict").asText()).isEqualTo("error");
    String seed = failed.output().replaceFirst("(?s).*? replay (s\\S+).*", "$1");
    launcher.runCommand("replay", "--target", target, seed).assertStatus(0);

    Files.delete(failureLog);
    launcher
        .runCommand("check", "--target", target, "--runs", 1, "--coordinator", urls)
        .assertStatus(0);
  }

  @Test
  void makesNoRunWithSystemPropertyThatCampaignLacks() throws Exception {
    fleet.startFleet("sqlite", 1, 0);
    String urls = fleet.getUrls();
    fleet.startCommand("worker", "worker", "--java-option=-Draft.mode=fast", "--coordinator", urls);
    Path config = fleet.getLauncher().writeFile("one.yaml", TestFleet.SHORT_TASKS + "runs: 1");
    Process check =
        fleet.startCommand(
            "check", "check", config, "--contact-timeout", "20s", "--coordinator", urls);
    TestFleet.waitUntil("check stops waiting", () -> !check.isAlive());
    assertThat(check.exitValue()).isEqualTo(3);
    assertThat(fleet.readLog("check")).contains("[raft.mode]");
    assertThat(fleet.listCampaigns().get(0).progress().runCount()).isZero();

    fleet.startCommand("matching-worker", "worker", "--coordinator", urls);
    fleet.getLauncher().runCommand("check", config, "--coordinator", urls).assertStatus(0);

    Object[] arguments = {"fleet", "runs", fleet.readCampaignId("check"), 0, "--coordinator", urls};
    assertThat(fleet.getLauncher().runCommand(arguments).assertStatus(0).output()).hasLineCount(1);
    String token = Files.readString(directory.resolve("fleet/config/coordinator/submitter.token"));
    Launcher launcher =
        new Launcher(directory, Map.of("CRASHPOINT_TOKEN", token, "JAVA_OPTS", "-Draft.mode=fast"));
    assertThat(launcher.runCommand(arguments).assertStatus(2).errors()).contains("[raft.mode]");

    new Launcher(directory, Map.of("CRASHPOINT_TOKEN", token, "JAVA_OPTS", "-Dteam.setting=1"))
        .runCommand("check", config, "--coordinator", urls)
        .assertStatus(0);
  }

  @Test
  void failsToListRunsAfterWriteError() throws Exception {
    fleet.startFleet("sqlite", 1, 1);
    Path config = fleet.getLauncher().writeFile("one.yaml", TestFleet.SHORT_TASKS + "runs: 1");
    Process check = fleet.startCommand("check", "check", config, "--coordinator", fleet.getUrls());
    TestFleet.waitUntil("the campaign ends", () -> !check.isAlive());
    assertThat(check.exitValue()).isZero();

    String script =
        "\"$0\" fleet runs %s 0 --coordinator %s >/dev/full"
            .formatted(fleet.readCampaignId("check"), fleet.getUrls());
    String program = Launcher.ROOT.resolve("cli/src/main/bin/crashpoint").toString();
    Launcher.Result result = fleet.getLauncher().runProcess(List.of("bash", "-c", script, program));
    assertThat(result.assertStatus(3).errors()).contains("cannot write to standard output");
  }

  @Test
  void neverPrintsDatabasePassword() {
    for (String option : List.of("--database", "--databse")) {
      Launcher.Result result =
          fleet
              .getLauncher()
              .runCommand("coordinator", option, "jdbc:postgresql://127.0.0.1:1?password=s3cret")
              .assertStatus(2);
      assertThat(result.output() + result.errors()).contains("jdbc:").doesNotContain("s3cret");
    }
  }

  @Test
  void executesOnlyAsManyRunsAsFitInHeap() throws Exception {
    fleet.startFleet("sqlite", 1, 0);
    // The worker's heap of 600 MB holds one of these runs, but not eight.
    fleet
        .getLauncher()
        .writeFile(
            "large.yaml",
            """
        runs: 48
        search: {probes: 0}
        snapshot: {bytes: 80MB, interval: 0}
        cluster: {voters: 3, spares: 0}
        steps: [elect: A, write: 5, snapshot: A, write: 5, snapshot: B, write: 500]
        """);
    Process worker =
        fleet.startCommand(
            "worker",
            "worker",
            "--threads",
            8,
            "--java-option=-Xmx600M",
            "--java-option=-XX:TieredStopAtLevel=4",
            "--coordinator",
            fleet.getUrls());
    fleet
        .getLauncher()
        .runCommand("check", "large.yaml", "--threads", 1, "--coordinator", fleet.getUrls())
        .assertStatus(0);
    assertThat(fleet.readLog("worker")).doesNotContain("OutOfMemoryError");
    // The JVM takes the last value, so --java-option must follow JAVA_OPTS.
    assertThat(
            worker
                .children()
                .findFirst()
                .flatMap(executor -> executor.info().commandLine())
                .orElseThrow())
        .containsSubsequence("-Xmx600m", "-Xmx600M");
  }

  @Test
  void findsMutantOnWorkersAndStopsThemOnExit() throws Exception {
    Process up = fleet.startFleet("sqlite", 1, 1);
    fleet
        .getLauncher()
        .runCommand(
            "check",
            Launcher.DECIDING_CASE,
            "--fail-fast",
            "--library",
            Launcher.buildMutant("install-ignores-snapshot-voters"),
            "--coordinator",
            fleet.getUrls())
        .assertStatus(1);
    assertFinishedCampaignIsDescribedTruly();
    List<ProcessHandle> processes = TestFleet.listTree(up.toHandle());
    up.destroy();
    TestFleet.waitUntil(
        "every process has ended",
        () -> processes.stream().allMatch(process -> process.info().command().isEmpty()));
  }

  private void assertFinishedCampaignIsDescribedTruly() throws Exception {
    Launcher launcher = fleet.getLauncher();
    String urls = fleet.getUrls();
    String id = fleet.listCampaigns().get(0).id();
    CampaignStatus status =
        fleet
            .getClient()
            .retryRequest(FleetCommand.TIMEOUT, () -> fleet.getClient().fetchStatus(id));
    assertThat(launcher.runCommand("fleet", "cancel", status.id(), "--coordinator", urls).output())
        .startsWith("nothing to cancel");

    String output = "a & b";
    launcher
        .runCommand("check", "--attach", status.id(), "--output", output, "--coordinator", urls)
        .assertStatus(1);
    JsonNode finding = launcher.readSummary(output).get("findings").get(0);
    assertThat(finding.get("replay").asText()).contains(" replay 'a & b/findings/");
    assertThat(directory.resolve(output).resolve("junit.xml"))
        .content()
        .contains(" replay 'a &amp; b/findings/")
        .doesNotContain("crashpoint-output");
    assertThat(status.progress().findings().get(0))
        .extracting("message", "seed")
        .containsExactly(finding.get("message").asText(), finding.get("seed").asText());

    launcher
        .runCommand("check", "--attach", "0".repeat(12), "--output", output, "--coordinator", urls)
        .assertStatus(2);
    assertThat(launcher.readSummary(output + "/superseded").at("/findings/0")).isEqualTo(finding);
  }

  @Test
  void resumesLocalCampaignAfterKill() throws Exception {
    fleet.allowLocalCampaigns();
    Launcher launcher = fleet.getLauncher();
    launcher.writeFile("campaign.yaml", TestFleet.SHORT_TASKS);
    Process interrupted =
        fleet.startCommand(
            "check",
            "check",
            "campaign.yaml",
            "--runs",
            150,
            "--threads",
            1,
            "--output",
            "resumed");
    // The resume file is written from the fifth second, which the pause lets pass.
    TestFleet.waitUntil("the campaign has results", () -> fleet.countRuns("resumed") > 0);
    TestFleet.sendSignal("STOP", TestFleet.listTree(interrupted.toHandle()));
    assertThat(launcher.runCommand("check", "--output", "resumed").assertStatus(2).errors())
        .contains("another campaign");
    launcher
        .runCommand("check", "campaign.yaml", "--runs", 150, "--output", "whole")
        .assertStatus(0);
    Thread.sleep(5_000);
    long pausedRunCount = fleet.countRuns("resumed");
    TestFleet.sendSignal("CONT", TestFleet.listTree(interrupted.toHandle()));
    TestFleet.waitUntil(
        "more tasks have finished", () -> fleet.countRuns("resumed") > pausedRunCount + 16);
    interrupted.destroyForcibly().waitFor();
    assertThat(directory.resolve("resumed")).isDirectoryContaining("glob:**/resume-*.log");

    launcher
        .runCommand("check", "campaign.yaml", "--runs", 150, "--output", "resumed")
        .assertStatus(0);
    assertThat(launcher.readSummary("resumed").get("campaign_digest"))
        .isEqualTo(launcher.readSummary("whole").get("campaign_digest"));
    assertThat(directory.resolve("resumed")).isDirectoryNotContaining("glob:**/resume-*.log");
  }

  @Test
  void opensLedgerWithoutSharingNativeLibraryDirectory() throws Exception {
    // The driver fails to delete this, as it does a library that another process deletes first.
    Path temporaryDirectory = directory.resolve("tmp");
    Path leftover =
        temporaryDirectory.resolve("sqlite-" + SQLiteJDBCLoader.getVersion() + "-other");
    Files.createDirectories(leftover.resolve("child"));
    Launcher launcher =
        new Launcher(
            directory, Map.of("JAVA_OPTS", "-Xmx600m -Djava.io.tmpdir=" + temporaryDirectory));
    // The coordinator opens its ledger, and then exits because its port is in use.
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              launcher
                  .runCommand("coordinator", "--data", "data", "--port", socket.getLocalPort())
                  .assertStatus(2)
                  .errors())
          .contains("cannot listen")
          .doesNotContainIgnoringCase("sqlite");
    }
    assertThat(directory.resolve("data/ledger.db")).exists();
    assertThat(temporaryDirectory.toFile().listFiles()).containsExactly(leftover.toFile());
  }
}
