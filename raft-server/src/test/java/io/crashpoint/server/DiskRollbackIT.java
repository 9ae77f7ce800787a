package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.NodeNames;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.trace.codec.TraceEncoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of five voters returns on an older copy, among voters that never saw what it lost. */
class DiskRollbackIT {
  private static final ServerSettings SETTINGS =
      new ServerSettings(50, 500, 0, 0, 0, TraceEncoding.BINARY, 0);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);
  private static final String KEY = "/v1/keys/key";

  @TempDir Path directory;
  private final PartitionProxy proxy = new PartitionProxy();
  private TestCluster cluster;
  private int leader;
  private int[] followers;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"), 5, SETTINGS);
    for (int nodeId = 0; nodeId < 5; nodeId++) {
      proxy.addNode(nodeId, cluster.getAddress(nodeId).port());
      startNode(nodeId, false);
    }
    cluster.retryRequest(0, "PUT", "/v1/keys/ready", "");
    cluster.waitUntilConfirmed(0, 1, 2, 3, 4);
    leader = cluster.waitForLeader(0);
    followers = IntStream.range(0, 5).filter(nodeId -> nodeId != leader).toArray();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
    proxy.close();
  }

  @ParameterizedTest(name = "announced: {0}")
  @ValueSource(booleans = {false, true})
  void restartOfAllKeepsWrite(boolean announced) throws Exception {
    for (int nodeId : followers) {
      cluster.copyNodeData(nodeId, getCopyDirectory(nodeId));
    }
    cluster.signalNode(leader, "STOP");
    String leaderName = NodeNames.formatName(leader);
    cluster.waitForStatus(
        followers[0],
        "it has another leader",
        status -> status.hasNonNull("leader") && !status.get("leader").asText().equals(leaderName));
    int newLeader = cluster.waitForLeader(followers[0]);
    cluster.signalNode(leader, "CONT");
    // A voter saves the candidate's stamp with its vote, so the restored node must be no candidate.
    int[] voters = Arrays.stream(followers).filter(nodeId -> nodeId != newLeader).toArray();
    cluster.killNodes(voters[1], voters[2]);
    cluster.retryRequest(newLeader, "PUT", KEY, "saved");
    cluster.killNodes(leader, newLeader);

    restoreNode(voters[0], announced);
    startNode(voters[1], false);
    startNode(voters[2], false);

    assertNeverAnswers(404, voters[1], "GET", KEY);
    TestCluster.waitUntil(
        "a node logs why it waits",
        () -> (readLog(voters[1]) + readLog(voters[2])).contains("waiting for more voters"));
    startNode(leader, false);
    assertValue(voters[0], "saved");
  }

  @ParameterizedTest(name = "announced: {0}")
  @ValueSource(booleans = {false, true})
  void restoredLeaderKeepsWrite(boolean announced) throws Exception {
    cluster.copyNodeData(leader, getCopyDirectory(leader));
    proxy.separateNodes(followers[0], followers[1]);
    cluster.retryRequest(leader, "PUT", KEY, "saved");
    cluster.signalNode(followers[2], "STOP");
    cluster.signalNode(followers[3], "STOP");

    restoreNode(leader, announced);
    proxy.separateNodes();

    assertNeverAnswers(404, leader, "GET", KEY);
    cluster.signalNode(followers[2], "CONT");
    cluster.signalNode(followers[3], "CONT");
    assertValue(leader, "saved");
  }

  @ParameterizedTest(name = "announced: {0}")
  @ValueSource(booleans = {false, true})
  void replacedVotersGrantNoSecondLock(boolean announced) throws Exception {
    int restored = followers[0];
    cluster.copyNodeData(restored, getCopyDirectory(restored));
    proxy.separateNodes(followers[1], followers[2]);
    for (int nodeId : new int[] {5, 6}) {
      cluster.addNode(nodeId);
      proxy.addNode(nodeId, cluster.getAddress(nodeId).port());
      startNode(nodeId, false);
    }
    String voters =
        IntStream.of(leader, restored, followers[3], 5, 6)
            .mapToObj(NodeNames::formatName)
            .collect(Collectors.joining(","));
    cluster.retryRequest(leader, "PUT", "/v1/voters", voters);
    cluster.retryRequest(leader, "PUT", KEY + "?absent=true", "first owner");

    proxy.separateNodes(restored, followers[1], followers[2]);
    restoreNode(restored, announced);

    assertNeverAnswers(200, restored, "PUT", KEY + "?absent=true");
    proxy.separateNodes();
    assertValue(restored, "first owner");
  }

  private void startNode(int nodeId, boolean restored) throws IOException {
    List<String> options = new ArrayList<>(List.of("--listen", PartitionProxy.NODE_HOST));
    if (restored) {
      options.add("--restored");
    }
    cluster.startNode(TestCluster.HOME, nodeId, options);
  }

  private void restoreNode(int nodeId, boolean announced) throws Exception {
    cluster.killNodes(nodeId);
    cluster.deleteNodeData(nodeId);
    Files.move(getCopyDirectory(nodeId), cluster.directory.getNodeDirectory(nodeId));
    startNode(nodeId, announced);
    cluster.waitForStatus(nodeId, "it runs", status -> true);
  }

  private Path getCopyDirectory(int nodeId) {
    return directory.resolve("copy-" + nodeId);
  }

  private String readLog(int nodeId) throws IOException {
    return Files.readString(cluster.getLogFile(nodeId));
  }

  private void assertNeverAnswers(int statusCode, int nodeId, String method, String target)
      throws Exception {
    cluster.waitForStatus(nodeId, "it runs", status -> true);
    long endNanos = System.nanoTime() + OBSERVATION_TIME.toNanos();
    while (System.nanoTime() < endNanos) {
      String body = method.equals("PUT") ? "second owner" : "";
      assertThat(cluster.sendRequest(nodeId, method, target, body).statusCode())
          .as("status of %s %s", method, target)
          .isNotEqualTo(statusCode);
      Thread.sleep(100);
    }
  }

  private void assertValue(int nodeId, String expectedValue) throws Exception {
    cluster.waitUntilConfirmed(nodeId);
    assertThat(cluster.retryRequest(nodeId, "GET", KEY, "")).isEqualTo(expectedValue);
  }
}
