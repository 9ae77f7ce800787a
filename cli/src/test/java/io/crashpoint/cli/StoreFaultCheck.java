package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.Scheduler;
import io.crashpoint.ledger.database.LedgerException;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.ListedTask;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskResult;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fails members of the replicated store under load. It needs the packages that .ci/fleet installs.
 */
final class StoreFaultCheck {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestFleet fleet;
  private Process supervisor;
  private String url;

  @BeforeEach
  void startFleet() throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
    fleet = new TestFleet(directory);
    supervisor = fleet.startFleet("postgres-ha", 2, 0);
    Path secrets = directory.resolve("fleet/config/coordinator");
    url =
        Files.readString(secrets.resolve("database.url"))
            .strip()
            .replace("@DIRECTORY@", URLEncoder.encode(secrets.toString(), StandardCharsets.UTF_8));
  }

  @AfterEach
  void stopFleet() throws Exception {
    fleet.close();
    TestStore.deleteLinks(directory);
  }

  @Test
  void losesNothingWhileOneMemberFailsAtATime() throws Exception {
    fleet.startWorker("first", fleet.createProxies());
    fleet.startWorker("second", fleet.createProxies());
    Process check = fleet.startCampaign(2_000);
    fleet.waitForProgress();

    pauseUntilProgress(fleet.listProcesses("coordinator-0"));

    // Paused past its lease, a primary must not take the lock back.
    pauseUntilProgress(listMemberProcesses(findPrimary()));

    // The primary loses its peers, and coordinators still reach it.
    int primary = findPrimary();
    pauseUntilProgress(
        Stream.of(
                fleet.listProcesses("etcd-" + primary),
                fleet.listProcesses("patroni-" + primary),
                listWalSenders(primary))
            .flatMap(List::stream)
            .toList());

    // The primary restarts, within its lease, from a disk that lacks acknowledged commits.
    int rolledBack = findPrimary();
    killMember(rolledBack, copyDisk(rolledBack));

    int wiped = findPrimary();
    killMember(wiped, "rm -rf fleet/store-" + wiped);

    // Without the wiped etcd member back in the quorum, this failure would stop the store. The
    // standby returns with a disk that is older than the primary's oldest log segment.
    int standby = 3 - wiped - findPrimary();
    String restoreCommand = copyDisk(standby);
    discardLogSegments();
    killMember(standby, restoreCommand);
    assertThat(directory.resolve("fleet/logs/patroni-" + standby + ".log"))
        .content()
        .contains("is older than the primary's oldest log segment");

    // The same standby returns with a disk that a power loss has damaged.
    killMember(standby, "truncate -s 0 fleet/store-" + standby + "/postgres/global/pg_control");
    fleet.finishAndAuditCampaign(check, "first", "second");
  }

  @Test
  void finishesCampaignAfterPowerLossOfAllMembers() throws Exception {
    fleet.startWorker("first", fleet.createProxies());
    fleet.startWorker("second", fleet.createProxies());
    Process check = fleet.startCampaign(600);
    fleet.waitForProgress();
    List<ProcessHandle> processes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      processes.addAll(listMemberProcesses(index));
    }
    TestFleet.sendSignal("STOP", processes);
    TestFleet.sendSignal("KILL", processes);
    assertThat(check.isAlive()).isTrue();
    fleet.finishAndAuditCampaign(check, "first", "second");
  }

  @Test
  void acknowledgesOnlyWhatStandbyHas() throws Exception {
    // A coordinator's own commit would wait for the standby too, and hold the ledger's lock
    // meanwhile.
    List<ProcessHandle> coordinators =
        Stream.concat(
                fleet.listProcesses("coordinator-0").stream(),
                fleet.listProcesses("coordinator-1").stream())
            .toList();
    TestFleet.sendSignal("STOP", coordinators);
    try (Connection connection = DriverManager.getConnection(url + "&targetServerType=primary")) {
      connection
          .createStatement()
          .execute(
              "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'crashpoint'");
    }

    try (Ledger ledger = Ledger.openUrl(url);
        Connection observer = DriverManager.getConnection(url + "&targetServerType=primary")) {
      Lease lease = new Lease("0".repeat(12), new Task(0, new byte[0]), 1, 1);
      MergeResult plan =
          new MergeResult(
              new byte[0],
              List.of(new ListedTask(lease.task(), true, null)),
              null,
              false,
              new CampaignProgress(0, 0, 0, 0, 0, 0, List.of()),
              null);
      ledger
          .campaigns()
          .submitCampaign(
              lease.campaignId(),
              "another checker",
              new Submission("", new byte[0], List.of(), Map.of(), 0, null, 1, Map.of(), plan));
      Completion completion =
          new Completion(lease, new TaskResult(new byte[0], new byte[0], 1, false), null, null);
      List<ProcessHandle> senders = listWalSenders(findPrimary());
      TestFleet.sendSignal("STOP", senders);

      // Cancelling the wait for the standby makes the row visible, and the commit returns a
      // warning.
      CompletableFuture<?> first =
          CompletableFuture.runAsync(() -> completeTasks(ledger, completion));
      TestFleet.waitUntil(
          "the commit waits",
          () ->
              observer
                  .createStatement()
                  .executeQuery(
                      "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                  .next());
      assertThatThrownBy(first::get)
          .hasMessageContaining("canceling wait for synchronous replication");
      assertThat(observer.createStatement().executeQuery("SELECT 1 FROM finished_task").next())
          .isTrue();
      assertThatThrownBy(() -> completeTasks(ledger, completion))
          .isInstanceOf(LedgerException.class);
      assertThatThrownBy(() -> completeTasks(ledger)).isInstanceOf(LedgerException.class);
      assertThatThrownBy(() -> ledger.campaigns().findDurableCampaign(lease.campaignId()))
          .isInstanceOf(LedgerException.class);
      TestFleet.sendSignal("CONT", senders);
      assertThat(completeTasks(ledger, completion)).containsExactly(CompletionOutcome.DUPLICATE);

      // The coordinators abort a client that stops while it holds locks.
      TestFleet.sendSignal("CONT", coordinators);
      try (Connection stalled =
          DriverManager.getConnection(
              url + "&targetServerType=primary&ApplicationName=crashpoint")) {
        stalled.setAutoCommit(false);
        stalled
            .createStatement()
            .execute("SELECT 1 FROM pg_advisory_xact_lock(hashtext('crashpoint'))");
        assertThat(completeTasks(ledger, completion)).containsExactly(CompletionOutcome.DUPLICATE);
      }
    }
    assertPortsNeedCredentials();
  }

  private static List<CompletionOutcome> completeTasks(Ledger ledger, Completion... completions) {
    Exchange.Request request =
        new Exchange.Request(
            UUID.randomUUID().toString(),
            1,
            List.of(completions),
            List.of(),
            1,
            0,
            Map.of(),
            false);
    return new Scheduler(ledger.database(), "another checker")
        .runCycle(List.of(request), List.of())
        .responses()
        .get(0)
        .outcomes();
  }

  private void assertPortsNeedCredentials() throws IOException {
    assertThatThrownBy(
            () -> DriverManager.getConnection(url.replaceFirst("password=\\w+", "password=wrong")))
        .hasMessageContaining("password authentication failed");
    String[] address =
        Files.readAllLines(directory.resolve("fleet/config/store/store.env"))
            .get(0)
            .split("[( ]")[1]
            .split(":");
    for (String port : List.of(address[2], address[3], address[4])) {
      // curl prints the status 000 when the TLS handshake is refused.
      String command =
          "curl -s --http1.1 -o /dev/null -w '%{http_code}' --cacert fleet/config/store/store.crt https://127.0.0.1:"
              + port
              + "/version";
      runShell("[[ $(" + command + ") == 000 ]]");
      runShell(
          "[[ $("
              + command
              + " --cert fleet/config/store/store.crt --key fleet/config/store/store.key) != 000 ]]");
    }
  }

  private void pauseUntilProgress(List<ProcessHandle> processes) throws Exception {
    TestFleet.sendSignal("STOP", processes);
    fleet.waitForProgress();
    TestFleet.sendSignal("CONT", processes);
    waitForRecovery();
  }

  /** Kills every process of a member, and runs {@code diskCommand} before they are restarted. */
  private void killMember(int index, String diskCommand) throws Exception {
    List<ProcessHandle> processes = listMemberProcesses(index);
    TestFleet.sendSignal(
        "STOP", Stream.concat(Stream.of(supervisor.toHandle()), processes.stream()).toList());
    TestFleet.sendSignal("KILL", processes);
    runShell(diskCommand);
    TestFleet.sendSignal("CONT", List.of(supervisor.toHandle()));
    fleet.waitForProgress();
    waitForRecovery();
  }

  /** Copies a member's disk, lets the copy age, and returns the command that restores it. */
  private String copyDisk(int index) throws Exception {
    List<ProcessHandle> processes = listMemberProcesses(index);
    TestFleet.sendSignal("STOP", processes);
    runShell(TestStore.formatSnapshotCommand("fleet/store-" + index, "old"));
    TestFleet.sendSignal("CONT", processes);
    waitForRecovery();
    return "rm -rf fleet/store-%1$d && mv old fleet/store-%1$d".formatted(index);
  }

  private void discardLogSegments() throws Exception {
    String password =
        Files.readString(directory.resolve("fleet/config/store/store.env"))
            .replaceFirst("(?s).*superuser_password=(\\w+).*", "$1");
    try (Connection connection =
        DriverManager.getConnection(
            url.replaceFirst(
                "user=\\w+&password=\\w+",
                "targetServerType=primary&user=postgres&password=" + password))) {
      Statement statement = connection.createStatement();
      statement.execute("ALTER SYSTEM SET wal_keep_size = 0");
      statement.execute("SELECT pg_reload_conf()");
      for (int index = 0; index < 3; index++) {
        statement.execute("SELECT pg_switch_wal()");
        fleet.waitForProgress();
        statement.execute("CHECKPOINT");
      }
    }
  }

  private void waitForRecovery() throws Exception {
    TestFleet.waitUntil(
        "the store has three members again",
        () ->
            fleet
                    .getLauncher()
                    .runProcess(
                        List.of(
                            Launcher.ROOT.resolve("deploy/check-store-ready").toString(),
                            "fleet/config/store"))
                    .status()
                == 0);
    fleet.waitForProgress();
  }

  private int findPrimary() throws Exception {
    try (Connection connection = DriverManager.getConnection(url + "&targetServerType=primary")) {
      ResultSet row = connection.createStatement().executeQuery("SELECT inet_server_port()");
      row.next();
      return url.substring(0, url.indexOf(":" + row.getInt(1))).split(",").length - 1;
    }
  }

  /** Patroni detaches PostgreSQL, so that is found by its pid file. */
  private List<ProcessHandle> listMemberProcesses(int index) throws IOException {
    long postmasterPid =
        Long.parseLong(
            Files.readAllLines(
                    directory.resolve("fleet/store-" + index + "/postgres/postmaster.pid"))
                .get(0));
    return Stream.of(
            fleet.listProcesses("etcd-" + index),
            fleet.listProcesses("patroni-" + index),
            TestFleet.listTree(ProcessHandle.of(postmasterPid).orElseThrow()))
        .flatMap(List::stream)
        .toList();
  }

  private List<ProcessHandle> listWalSenders(int index) throws IOException {
    List<ProcessHandle> senders = new ArrayList<>();
    for (ProcessHandle process : listMemberProcesses(index)) {
      if (fleet
              .getLauncher()
              .runProcess(
                  List.of("grep", "-qa", "walsender", "/proc/" + process.pid() + "/cmdline"))
              .status()
          == 0) {
        senders.add(process);
      }
    }
    assertThat(senders).hasSize(2);
    return senders;
  }

  private void runShell(String command) {
    fleet.getLauncher().runProcess(List.of("bash", "-c", command)).assertStatus(0);
  }
}
