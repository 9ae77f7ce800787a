package io.crashpoint.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.fleet.client.FleetHost;
import io.crashpoint.fleet.client.LedgerAudit;
import io.crashpoint.fleet.coordinator.Coordinator;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.worker.MemoryBudget;
import io.crashpoint.fleet.worker.TimingLog;
import io.crashpoint.fleet.worker.Worker;
import io.crashpoint.fleet.worker.WorkerSettings;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.task.Attachment;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.Submission;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A coordinator, workers with their executor JVMs, and a client, on a {@link SyntheticCampaign}.
 */
@Timeout(120)
@Tag("long")
final class FleetTest {
  @TempDir private Path directory;
  private ExecutorService workers = Executors.newCachedThreadPool();
  private final List<Path> logs = new ArrayList<>();
  private volatile boolean stopped;
  private long memoryBytes = 4L << 30;
  private Ledger ledger;
  private Coordinator coordinator;
  private CoordinatorClient client;
  private FleetHost host;

  @BeforeEach
  void startCoordinator() throws IOException {
    serveLedger(directory);
  }

  private void serveLedger(Path ledgerDirectory) throws IOException {
    CoordinatorSettings settings = CoordinatorSettings.readDirectory(directory, "127.0.0.1", 0);
    ledger = Ledger.openUrl(Ledger.createSqliteUrl(ledgerDirectory));
    coordinator = new Coordinator(settings, ledger, "checker", Duration.ofDays(1));
    client =
        new CoordinatorClient(
            List.of(coordinator.getUrl()), settings.submitterToken(), null, "checker");
    host = new FleetHost(client, Duration.ofMinutes(1), notice -> {});
  }

  @AfterEach
  void stopFleet() throws InterruptedException {
    stopWorkers();
    coordinator.close();
    ledger.close();
  }

  @Test
  void runsListedTasksAndKeepsCachedArtifacts() throws Exception {
    startWorker(4, Duration.ofMinutes(1));
    String[] inputs = Collections.nCopies(100, "0").toArray(String[]::new);
    inputs[1] = host.writeArtifact(SyntheticCampaign.encodeText("1\n"));
    String id = host.submitCampaign(SyntheticCampaign.listTasks(inputs));
    List<String> expected = IntStream.range(0, inputs.length).mapToObj(Integer::toString).toList();
    assertThat(readOutcomes(id)).containsExactlyInAnyOrderElementsOf(expected);
    List<Attachment> attachments = host.listAttachments(id, -1, Long.MAX_VALUE);
    assertThat(attachments)
        .extracting(attachment -> new String(attachment.content(), StandardCharsets.UTF_8).strip())
        .isEqualTo(expected);
    assertThat(host.sumAttachmentChecksums(id))
        .isEqualTo(attachments.stream().mapToLong(Attachment::computeChecksum).sum());
    assertThat(host.readTask(id, 1).task().input()).asString().isEqualTo(inputs[1]);
    stopWorkers();
    assertThat(directory.resolve("worker0/0/artifacts").toFile().list())
        .containsExactly(inputs[1] + ".jar");
    assertThat(LedgerAudit.auditCampaign(client, id, logs, Duration.ZERO))
        .isEqualTo(new LedgerAudit(100, 100, 0, 0, 0, 0));
  }

  @Test
  void failsOnlyTasksThatEndOrHangTheirJvm() throws Exception {
    startWorker(2, Duration.ofSeconds(4));
    startWorker(2, Duration.ofSeconds(4));
    assertThat(
            readOutcomes(
                    host.submitCampaign(
                        SyntheticCampaign.listTasks("300", "300", "exit", "hang", "300")))
                .stream()
                .sorted())
        .containsExactly(
            "0",
            "1",
            "2 in step exit: the executor JVM ended with exit status 42 (3 also means out of memory); see the worker's log",
            "3 in step hang: the executor JVM did not finish the run within 4 s",
            "4");
  }

  @Test
  void tellsRunningTaskTheTimeOfItsCampaign() throws Exception {
    startWorker(1, Duration.ofSeconds(30));

    assertThat(readOutcomes(host.submitCampaign(SyntheticCampaign.listTasks("outlast"))))
        .containsExactly("0");
  }

  @Test
  void logsTimesOfTasksStepsAndRequests() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    String id = host.submitCampaign(SyntheticCampaign.listTasks("exit"));
    readOutcomes(id);
    stopWorkers();
    assertThat(Files.readString(directory.resolve("worker0/timing")))
        .contains("\tTASK_START\t" + id + "\t0\t1\n", "\tSTEP\t0\tstep exit\n")
        .contains("\tTASK_END\t0\tthe executor JVM ended with exit status 42")
        .containsPattern("\\d{13}\tTRANSFER\tREAD_MERGE_INPUT\t\\d+\t\\d+\n")
        .containsPattern("\tEXCHANGE\t\\d+\t1\t[01]\t\\d+\ttrue\n");
  }

  /** With the findings of Ratis, a state of this size has about 35,000. */
  @Test
  void mergesStateBeyondSizeOfOneCompletion() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    String id =
        host.submitCampaign(
            SyntheticCampaign.createSubmission("large", List.of("0", "0"), null, null));
    assertThat(readOutcomes(id)).containsExactlyInAnyOrder("0", "1");
  }

  @Test
  void reportsCauseOfFailingMerge() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    String id =
        host.submitCampaign(SyntheticCampaign.createSubmission("throw", List.of(), null, null));
    assertThatThrownBy(() -> readOutcomes(id))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("a merge's exception");
  }

  @Test
  void stopsSeriesAtTimeLimit() throws Exception {
    startWorker(1, Duration.ofHours(1));
    assertThat(
            readOutcomes(
                host.submitCampaign(
                    SyntheticCampaign.createSubmission(
                        "3600000", List.of(), "3600000", Duration.ofSeconds(1)))))
        .containsExactly("1000000000");
  }

  @Test
  void startsNoTaskWithoutLedger() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    Path marker = directory.resolve("marker");
    String id =
        host.submitCampaign(
            SyntheticCampaign.createSubmission("50", List.of("wait " + marker), "50", null));
    while (!Files.exists(marker)) {
      Thread.sleep(20);
    }
    File spool = directory.resolve("worker0/0/spool/checker").toFile();
    FutureTask<String[]> outage =
        new FutureTask<>(
            () -> {
              Files.delete(marker);
              while (spool.list().length == 0) {
                Thread.sleep(20);
              }
              Thread.sleep(2_500);
              return spool.list();
            });
    ledger
        .database()
        .runTransaction(
            transaction -> {
              outage.run();
              return outage;
            });
    assertThat(outage.get()).hasSize(1);
    waitForResults(id, client.fetchStatus(id).progress().runCount() + 2);
    stopWorkers();
    client.changeCampaign(id, "cancel");
    LedgerAudit audit = LedgerAudit.auditCampaign(client, id, logs, Duration.ZERO);
    assertThat(audit.isClean()).as("%s", audit).isTrue();
    assertThat(audit.ledgerTaskCount()).isEqualTo(audit.acknowledgedTaskCount());
    assertThat(logs.get(0)).content().doesNotContain("IGNORED");
  }

  @Test
  void noticesRestoredLedgerAfterWorkerRestart() throws Exception {
    String id = host.submitCampaign(SyntheticCampaign.listTasks("0"));
    Path backup = Files.createDirectory(directory.resolve("backup"));
    try (Connection connection = DriverManager.getConnection(Ledger.createSqliteUrl(directory))) {
      connection.createStatement().execute("VACUUM INTO '" + backup.resolve("ledger.db") + "'");
    }
    startWorker(1, Duration.ofMinutes(1));
    readOutcomes(id);
    stopWorkers();

    coordinator.close();
    ledger.close();
    serveLedger(backup);
    logs.clear();
    startWorker(1, Duration.ofMinutes(1));
    assertThatThrownBy(() -> readOutcomes(id)).hasMessageContaining("restored from an older copy");
  }

  @Test
  void losingFollowedCampaignIsNoUsageError() {
    assertThatThrownBy(() -> readOutcomes("0".repeat(12))).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> host.readStatus("0".repeat(12)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void completesTaskWithoutStepThatEndsItsJvm() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    assertThat(readOutcomes(host.submitCampaign(SyntheticCampaign.listTasks("exit once"))))
        .containsExactly("0");
  }

  @Test
  void keepsTaskThatWorkerCannotSave() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    readOutcomes(host.submitCampaign(SyntheticCampaign.listTasks()));
    Files.delete(directory.resolve("worker0/0/artifacts"));
    String id = host.submitCampaign(SyntheticCampaign.listTasks(host.writeArtifact(new byte[1])));
    assertWorkerFault(id, "NoSuchFileException");
    Files.createDirectory(directory.resolve("worker0/0/artifacts"));
    assertThat(readOutcomes(id)).containsExactly("0");
  }

  @Test
  void followsRetryThatOutlastsContactTimeout() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    Path marker = directory.resolve("marker");
    String id = host.submitCampaign(SyntheticCampaign.listTasks("fault once " + marker));
    while (!Files.exists(marker) || Files.size(marker) == 0) {
      Thread.sleep(20);
    }
    AtomicInteger pollCount = new AtomicInteger();
    CampaignOutcome outcome =
        new FleetHost(client, Duration.ZERO, notice -> {})
            .followCampaign(
                id,
                progress -> {
                  if (pollCount.incrementAndGet() == 3) {
                    assertThat(marker.toFile().delete()).isTrue();
                  }
                });
    assertThat(outcome.files()).containsKey("report.html");
    assertThat(client.fetchStatus(id).activity().workerFaultCount()).isEqualTo(1);
  }

  @Test
  void keepsTaskThatExhaustsSmallHeap() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    String id = host.submitCampaign(SyntheticCampaign.listTasks("allocate"));
    assertWorkerFault(id, "a heap of 512 MiB");
    startWorker(1, Duration.ofMinutes(1), "-Xmx1200m");
    assertThat(readOutcomes(id)).containsExactly("0");
  }

  @Test
  void failsOnlyTaskWhoseMemoryOutsideHeapExceedsLimit() throws Exception {
    memoryBytes = 600 << 20;
    startWorker(1, Duration.ofMinutes(1));
    assertThat(
            readOutcomes(host.submitCampaign(SyntheticCampaign.listTasks("allocate direct", "0"))))
        .satisfiesExactlyInAnyOrder(
            line ->
                assertThat(line)
                    .startsWith(
                        "0 in step allocate direct: the executor JVM exceeded its limit of 350 MiB"),
            line -> assertThat(line).isEqualTo("1"));
  }

  @Test
  void executorNearItsLimitReleasesFreedNativeMemory() throws Exception {
    memoryBytes = 1_050 << 20;
    startWorker(1, Duration.ofSeconds(20), "-XX:MaxDirectMemorySize=1g");
    assertThat(readOutcomes(host.submitCampaign(SyntheticCampaign.listTasks("fragment"))))
        .containsExactly("0");
  }

  @Test
  void executorNearItsLimitReturnsItsDeadHeap() throws Exception {
    memoryBytes = 1_100 << 20;
    Stream<String> options = MemoryBudget.listHeapOptions(4L << 30, 1, "").stream();
    startWorker(
        1,
        Duration.ofSeconds(20),
        Stream.concat(options, Stream.of("-Xmx1200m", "-XX:MaxRAM=4g")).toArray(String[]::new));
    assertThat(readOutcomes(host.submitCampaign(SyntheticCampaign.listTasks("discard"))))
        .containsExactly("0");
  }

  @Test
  void blamesWorkerForJarThatChangesDuringTask() throws Exception {
    String hash = host.writeArtifact(new byte[] {1, 2});
    startWorker(1, Duration.ofMinutes(1));
    assertWorkerFault(
        host.submitCampaign(SyntheticCampaign.listTasks("damage " + hash)),
        "has changed since it was verified");
  }

  @Test
  void stopsCampaignWhoseLedgerHasLostUploadOfRunningTask() throws Exception {
    Path marker = directory.resolve("marker");
    startWorker(1, Duration.ofMinutes(1));
    String id = host.submitCampaign(SyntheticCampaign.listTasks("wait " + marker));
    while (!Files.exists(marker)) {
      Thread.sleep(20);
    }
    // As in a backup from before the upload.
    ledger
        .database()
        .runTransaction(transaction -> transaction.executeUpdate("DELETE FROM campaign_artifact"));
    Files.delete(marker);
    assertThatThrownBy(() -> readOutcomes(id)).hasMessageContaining("restored from an older copy");
  }

  @Test
  void executesNoTaskWithJarsOfAnotherBuild() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    readExecutorPid();
    Path jar = directory.resolve("crashpoint-upgrade.jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry("Added.class"));
      output.write(1);
    }
    String classPath = System.getProperty("java.class.path");
    System.setProperty("java.class.path", classPath + ":" + jar);
    try {
      assertWorkerFault(
          host.submitCampaign(SyntheticCampaign.listTasks("exit once")), "jars have changed");
    } finally {
      System.setProperty("java.class.path", classPath);
    }
  }

  private void assertWorkerFault(String id, String message) throws Exception {
    while (client.fetchStatus(id).activity().fleetSize() == 0) {
      Thread.sleep(20);
    }
    assertThatThrownBy(
            () ->
                new FleetHost(client, Duration.ZERO, notice -> {})
                    .followCampaign(id, progress -> {}))
        .hasMessageContainingAll(message, "stays queued");
  }

  @Test
  void executorIgnoresStopSignalsAndMayPrintToStandardOutput() throws Exception {
    startWorker(1, Duration.ofMinutes(1), "-verbose:gc");
    String id = startSeries();
    waitForResults(id, 1);
    String pid = readExecutorPid();
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -INT $0 && kill -TERM $0", pid).start().waitFor())
        .isZero();
    waitForResults(id, client.fetchStatus(id).progress().runCount() + 2);
    assertThat(readExecutorPid()).isEqualTo(pid);
    assertThat(logs.get(0)).content().doesNotContain("FAILED");
  }

  @Test
  void replacesExecutorThatIsNeverIdle() throws Exception {
    startWorker(2, Duration.ofMinutes(1));
    startSeries();
    Set<String> pids = new HashSet<>();
    for (int index = 0; index < 36; index++) {
      pids.add(readExecutorPid());
    }
    assertThat(pids).hasSize(2);
    assertThat(logs.get(0)).content().doesNotContain("FAILED");
  }

  @Test
  void executesEachCampaignWithItsOwnSystemProperties() throws Exception {
    startWorker(2, Duration.ofMinutes(1));
    Submission plain = SyntheticCampaign.listTasks("property");
    for (String mode : List.of("fast", "a 'b' $c=\"d\"", "unset")) {
      String id =
          host.submitCampaign(
              mode.equals("unset")
                  ? plain
                  : SyntheticCampaign.addProperties(
                      SyntheticCampaign.listTasks("property"), Map.of("test.mode", mode)));
      readOutcomes(id);
      assertThat(host.readTask(id, 0).result().attachment()).asString().isEqualTo(mode);
    }
    assertThat(logs.get(0)).content().doesNotContain("FAILED");
  }

  @Test
  void keepsExecutorOfCancelledTaskThatEndsOnceAbandoned() throws Exception {
    startWorker(1, Duration.ofMinutes(1));
    String pid = readExecutorPid();
    Path marker = directory.resolve("marker");
    String id = host.submitCampaign(SyntheticCampaign.listTasks("await abandonment " + marker));
    while (!Files.exists(marker)) {
      Thread.sleep(20);
    }
    client.changeCampaign(id, "cancel");
    assertThat(readExecutorPid()).isEqualTo(pid);
    assertThat(directory.resolve("worker0/timing")).content().contains("the task was cancelled");
  }

  private String readExecutorPid() throws Exception {
    String id = host.submitCampaign(SyntheticCampaign.listTasks("pid"));
    readOutcomes(id);
    return SyntheticCampaign.decodeText(host.readTask(id, 0).result().attachment()).strip();
  }

  private String startSeries() throws Exception {
    return host.submitCampaign(SyntheticCampaign.createSubmission("50", List.of(), "50", null));
  }

  private void waitForResults(String id, long resultCount) throws Exception {
    while (client.fetchStatus(id).progress().runCount() < resultCount) {
      Thread.sleep(20);
    }
  }

  private List<String> readOutcomes(String id) throws Exception {
    return SyntheticCampaign.decodeText(
            host.readArtifact(host.followCampaign(id, progress -> {}).files().get("report.html")))
        .lines()
        .toList();
  }

  private void startWorker(int threadCount, Duration runTimeout, String... jvmOptions) {
    Path workerDirectory = directory.resolve("worker" + logs.size());
    Path log = workerDirectory.resolve("log");
    logs.add(log);
    WorkerSettings settings =
        new WorkerSettings(
            workerDirectory,
            threadCount,
            memoryBytes,
            runTimeout,
            Stream.concat(Stream.of("-Xmx512m", "-XX:TieredStopAtLevel=1"), Stream.of(jvmOptions))
                .toList(),
            log,
            new TimingLog(workerDirectory.resolve("timing")));
    workers.execute(
        () -> {
          try {
            Worker.runWorker(settings, client, () -> {}, () -> stopped);
          } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException(exception);
          }
        });
  }

  private void stopWorkers() throws InterruptedException {
    stopped = true;
    workers.shutdown();
    assertThat(workers.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    stopped = false;
    workers = Executors.newCachedThreadPool();
  }
}
