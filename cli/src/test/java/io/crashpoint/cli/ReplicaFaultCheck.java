package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.fleet.FleetSetup;
import io.crashpoint.fleet.coordinator.CoordinatorSettings;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.replica.ReplicaConfig;
import io.crashpoint.launcher.FreePorts;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills, pauses and cuts off each kind of process, and replaces the coordinators' disks, while real
 * workers run two campaigns. The test also submits files itself, and records each acknowledgement.
 */
final class ReplicaFaultCheck {
  private static final int MEMBER_COUNT = 3;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private final Process[] coordinators = new Process[MEMBER_COUNT];
  private final List<ReplicaConfig.Member> members = new ArrayList<>();
  private final List<FaultProxy> peerProxies = new ArrayList<>();
  private final Map<Integer, List<FaultProxy>> proxiesByMember = new HashMap<>();
  private final Map<String, byte[]> acknowledgedFiles = new ConcurrentHashMap<>();
  private volatile boolean faultsEnded;
  private TestFleet fleet;

  @BeforeEach
  void startCoordinators() throws Exception {
    fleet = new TestFleet(directory);
    for (int id = 0; id < MEMBER_COUNT; id++) {
      List<Integer> ports = FreePorts.reservePorts(2);
      members.add(new ReplicaConfig.Member("127.0.0.1", ports.get(0), ports.get(1)));
      proxiesByMember.put(id, new ArrayList<>());
    }
    ReplicaConfig config = ReplicaConfig.createConfig(members);
    new FleetSetup(directory).createReplicas(config, List.of());
    CoordinatorSettings.readDirectory(directory.resolve("coordinator"), "127.0.0.1", 0);
    for (int id = 0; id < MEMBER_COUNT; id++) {
      // Each coordinator reaches each other one through proxies of its own.
      List<ReplicaConfig.Member> addresses = new ArrayList<>(members);
      for (int peerId : List.of((id + 1) % MEMBER_COUNT, (id + 2) % MEMBER_COUNT)) {
        ReplicaConfig.Member peer = members.get(peerId);
        addresses.set(
            peerId,
            new ReplicaConfig.Member(
                peer.host(),
                createProxy(id, peerId, peer.port()),
                createProxy(id, peerId, peer.raftPort())));
      }
      runShell("cp -a coordinator secrets-" + id);
      new ReplicaConfig(config.version(), config.clusterId(), addresses)
          .writeConfig(directory.resolve("secrets-" + id));
      startCoordinator(id);
    }
    fleet.useCoordinators(
        members.stream().map(member -> member.formatUrl(false).toString()).toList(),
        directory.resolve("coordinator/submitter.token"));
    fleet.waitUntilHealthy();
  }

  private int createProxy(int senderId, int receiverId, int port) throws IOException {
    FaultProxy proxy = new FaultProxy(URI.create("http://127.0.0.1:" + port));
    proxy.setMode(FaultProxy.Mode.FORWARD);
    peerProxies.add(proxy);
    proxiesByMember.get(senderId).add(proxy);
    proxiesByMember.get(receiverId).add(proxy);
    return URI.create(proxy.getUrl()).getPort();
  }

  private void startCoordinator(int id) throws IOException {
    coordinators[id] =
        fleet.startCommand(
            "coordinator-" + id,
            "coordinator",
            "--data",
            "secrets-" + id,
            "--replica",
            id,
            "--state",
            "replica-" + id);
  }

  private void runShell(String command) {
    fleet.getLauncher().runProcess(List.of("bash", "-c", command)).assertStatus(0);
  }

  @AfterEach
  void stopFleet() throws Exception {
    faultsEnded = true;
    fleet.close();
    for (FaultProxy proxy : peerProxies) {
      proxy.close();
    }
  }

  @Test
  void losesAndRepeatsNothing() throws Exception {
    List<FaultProxy> firstRoute = fleet.createProxies();
    fleet.startWorker("first", firstRoute);
    List<FaultProxy> secondRoute = fleet.createProxies();
    Process second = fleet.startWorker("second", secondRoute);
    Process check = fleet.startCampaign(600);
    Process timedCheck =
        fleet.startCommand(
            "timed",
            "check",
            "--time-limit",
            "60s",
            "--output",
            "timed",
            "--coordinator",
            fleet.getUrls());
    FutureTask<Void> submitter = new FutureTask<>(this::submitFiles);
    new Thread(submitter).start();
    waitForAcknowledgements();
    for (int id = 0; id < MEMBER_COUNT; id++) {
      sendSignal("STOP", coordinators[id]);
      runShell("cp -a replica-%1$d old-%1$d".formatted(id));
      sendSignal("CONT", coordinators[id]);
    }

    int leaderId = fleet.findLeader();
    setMode(proxiesByMember.get(leaderId), FaultProxy.Mode.PARTITION);
    sendSignal("STOP", second);
    waitForAcknowledgements();
    setMode(peerProxies, FaultProxy.Mode.FORWARD);
    fleet.waitUntilHealthy();

    leaderId = fleet.findLeader();
    sendSignal("STOP", coordinators[leaderId]);
    sendSignal("CONT", second);
    waitForAcknowledgements();
    sendSignal("CONT", coordinators[leaderId]);
    setMode(firstRoute, FaultProxy.Mode.PARTITION);
    replaceDisk(fleet.findLeader(), "rm -r replica-%1$d");
    setMode(firstRoute, FaultProxy.Mode.THROTTLE);
    sendSignal("KILL", second);
    fleet.startWorker("second", secondRoute);
    replaceDisk(
        (fleet.findLeader() + 1) % MEMBER_COUNT,
        "rm -r replica-%1$d && cp -a old-%1$d replica-%1$d");

    // Only the leader and one follower have the last commits. The leader then loses them too.
    leaderId = fleet.findLeader();
    setMode(proxiesByMember.get((leaderId + 1) % MEMBER_COUNT), FaultProxy.Mode.PARTITION);
    waitForAcknowledgements();
    leaderId = fleet.findLeader();
    sendSignal("KILL", coordinators);
    for (Process coordinator : coordinators) {
      coordinator.waitFor();
    }
    runShell("rm -r replica-%1$d && cp -a old-%1$d replica-%1$d".formatted(leaderId));
    setMode(peerProxies, FaultProxy.Mode.FORWARD);
    for (int id = 0; id < MEMBER_COUNT; id++) {
      startCoordinator(id);
    }
    fleet.waitUntilHealthy();
    assertThat(check.isAlive()).as("the campaign outlasts the faults").isTrue();
    faultsEnded = true;
    submitter.get();

    fleet.finishAndAuditCampaign(check, "first", "second");
    TestFleet.waitUntil("the timed campaign ends", () -> !timedCheck.isAlive());
    assertThat(timedCheck.exitValue()).as(fleet.readLog("timed")).isZero();
    fleet
        .getLauncher()
        .runCommand(
            "fleet",
            "audit",
            "--coordinator",
            fleet.getUrls(),
            fleet.readCampaignId("timed"),
            "first.ndjson",
            "second.ndjson")
        .assertStatus(0);
    assertRecordedSubmissions();
  }

  private void assertRecordedSubmissions() throws Exception {
    assertThat(
            fleet.listCampaigns().stream()
                .filter(status -> status.labels().containsKey("recorded"))
                .map(CampaignStatus::id))
        .containsExactlyInAnyOrderElementsOf(acknowledgedFiles.keySet());
    for (byte[] content : acknowledgedFiles.values()) {
      for (int id = 0; id < MEMBER_COUNT; id++) {
        Path file =
            directory.resolve("replica-" + id + "/files/" + ArtifactTable.computeHash(content));
        TestFleet.waitUntil(file + " exists", () -> Files.exists(file));
        assertThat(file).hasBinaryContent(content);
      }
    }
  }

  /** {@code command} changes the directory of the killed coordinator %1$d. */
  private void replaceDisk(int id, String command) throws Exception {
    fleet.waitUntilHealthy();
    coordinators[id].destroyForcibly().waitFor();
    waitForAcknowledgements();
    runShell(command.formatted(id));
    startCoordinator(id);
    fleet.waitUntilHealthy();
  }

  private static void sendSignal(String signal, Process... processes) throws Exception {
    TestFleet.sendSignal(
        signal,
        Arrays.stream(processes)
            .flatMap(process -> TestFleet.listTree(process.toHandle()).stream())
            .toList());
  }

  private static void setMode(List<FaultProxy> proxies, FaultProxy.Mode mode) {
    proxies.forEach(proxy -> proxy.setMode(mode));
  }

  private void waitForAcknowledgements() throws Exception {
    int expectedCount = acknowledgedFiles.size() + 10;
    TestFleet.waitUntil(
        "ten more submissions succeed", () -> acknowledgedFiles.size() >= expectedCount);
  }

  /** Submits campaigns that each name a new file, and that need no worker. */
  private Void submitFiles() throws Exception {
    CoordinatorClient client = fleet.getClient();
    MergeResult finished =
        new MergeResult(
            new byte[0],
            List.of(),
            null,
            true,
            new CampaignProgress(0, 0, 0, 0, 0, 0, List.of()),
            new CampaignOutcome("pass", "", List.of(), new TreeMap<>()));
    for (int index = 0; !faultsEnded; index++) {
      String id = "%012x".formatted(index);
      byte[] content = new byte[100_000];
      new Random(index).nextBytes(content);
      String hash =
          client.retryRequest(Duration.ofMinutes(3), () -> client.uploadArtifact(content));
      Submission submission =
          new Submission(
              id,
              new byte[0],
              List.of(hash),
              Map.of("recorded", "yes"),
              0,
              null,
              1,
              Map.of(),
              finished);
      acknowledgedFiles.put(
          client.retryRequest(Duration.ofMinutes(3), () -> client.submitCampaign(id, submission)),
          content);
      Thread.sleep(200);
    }
    return null;
  }
}
