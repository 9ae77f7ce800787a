package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.model.linearizability.LinearizabilityChecker;
import io.crashpoint.model.linearizability.Operation;
import io.crashpoint.model.linearizability.SearchResult;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.server.load.LoadGenerator;
import io.crashpoint.trace.codec.TraceEncoding;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Five voters serve skewed load through kills, pauses, a partition, voter changes and an online
 * backup. A second cluster is restored from it, and serves while the first keeps running. {@code
 * .ci/restore} runs it.
 */
class RestoreUnderLoadCheck extends RollbackFixture {
  private static final ServerSettings SETTINGS =
      new ServerSettings(50, 500, 500, 16, 5_000_000, TraceEncoding.BINARY, 1L << 30);

  /** Both clusters have a voter with this id, at one address. */
  private static final int SHARED_NODE = 4;

  @Test
  void eachClusterIsLinearizable() throws Exception {
    startVoters(new TestCluster(directory.resolve("old"), 5, SETTINGS), 5);
    cluster.waitUntilConfirmed(0, 1, 2, 3, 4);
    startSpares(5);
    Path file = directory.resolve("backup");
    try (var oldLoad = startLoad(cluster)) {
      injectFaults();
      long startNanos = System.nanoTime();
      TestCluster.runCommand(
          0, "cluster", "backup", "--data", cluster.directory.path(), "--output", file);
      long endNanos = System.nanoTime();
      try (TestCluster restored = cluster.restoreCluster(file, directory.resolve("new"), 5)) {
        startRestoredCluster(restored);
        try (var newLoad = startLoad(restored)) {
          injectFaultsAfterRestore(restored);
          assertLinearizable(newLoad.readAllKeys());
        }
        List<Operation> oldHistory = new ArrayList<>(oldLoad.readAllKeys());
        assertLinearizable(oldHistory);
        // The backup must be a read of every key at some moment of the command.
        for (String key : oldHistory.stream().map(Operation::key).distinct().toList()) {
          oldHistory.add(
              new Operation(
                  Operation.Kind.READ, key, null, readValue(restored, key), startNanos, endNanos));
        }
        assertLinearizable(oldHistory);
        assertThat(Files.readString(restored.getLogFile(SHARED_NODE))).contains("ignoring node");
        restored.terminateNodes(0, 1, 2, 3, 4, 5);
        restored.assertTracePasses();
      }
    }
    cluster.terminateNodes(0, 1, 2, 3, 5);
    cluster.assertTracePasses();
  }

  /** No client starts at the shared address, at which the old token is refused. */
  private static LoadGenerator startLoad(TestCluster target) {
    return new LoadGenerator(target.token, target.getUrls().subList(0, SHARED_NODE), 4, 1);
  }

  private void injectFaults() throws Exception {
    cluster.waitForProgress(0);
    int leader = cluster.waitForLeader(0);
    cluster.killNodes(leader);
    cluster.waitForProgress((leader + 1) % 5);
    startNode(leader);
    cluster.waitUntilConfirmed(leader);
    pauseLeader(cluster);
    leader = cluster.waitForLeader(0);
    proxy.separateNodes(leader, (leader + 1) % 5);
    cluster.waitForProgress((leader + 2) % 5);
    proxy.separateNodes();
    cluster.retryRequest(0, "PUT", "/v1/voters", "A,B,C,F");
    cluster.waitForProgress(5);
    cluster.retryRequest(0, "PUT", "/v1/voters", "A,B,C,D,F");

    cluster.waitForProgress(3);
    cluster.retryRequest(0, "PUT", "/v1/voters", "A,B,C,D,E");
    while (cluster.waitForLeader(0) == SHARED_NODE) {
      pauseLeader(cluster);
    }
    cluster.killNodes(SHARED_NODE);
  }

  /** The old leader still replicates to the shared address, and an operator has copied its key. */
  private void startRestoredCluster(TestCluster restored) throws Exception {
    Files.write(
        restored.directory.getPeerKeyFile(),
        Files.readAllBytes(cluster.directory.getPeerKeyFile()));
    restored.setPort(SHARED_NODE, cluster.getAddress(SHARED_NODE).port());
    restored.addNode(5);
    restored.startNodes(0, 1, 2, 3, 5);
    restored.startNode(
        TestCluster.HOME, SHARED_NODE, List.of("--listen", PartitionProxy.NODE_HOST));
    restored.waitUntilConfirmed(0, 1, 2, 3, 4);
  }

  private void injectFaultsAfterRestore(TestCluster restored) throws Exception {
    restored.waitForProgress(SHARED_NODE);
    pauseLeader(restored);
    pauseLeader(cluster);
    // An empty node has no id on its disk, and hears from the leaders of both clusters.
    restored.killNodes(SHARED_NODE);
    restored.deleteNodeData(SHARED_NODE);
    restored.startNode(
        TestCluster.HOME, SHARED_NODE, List.of("--listen", PartitionProxy.NODE_HOST));
    restored.waitUntilConfirmed(SHARED_NODE);
    restored.retryRequest(0, "PUT", "/v1/voters", "A,E,F");
    restored.waitForProgress(SHARED_NODE);
    restored.retryRequest(0, "PUT", "/v1/voters", "A,B,C,D,E");
    restored.waitForProgress(1);
  }

  private static void pauseLeader(TestCluster target) throws Exception {
    int leader = target.waitForLeader(0);
    target.signalNode(leader, "STOP");
    target.waitForProgress(leader == 0 ? 1 : 0);
    target.signalNode(leader, "CONT");
    target.waitForProgress(leader);
  }

  private static String readValue(TestCluster target, String key) throws Exception {
    List<HttpResponse<String>> responses = new ArrayList<>();
    TestCluster.waitUntil(
        key + " is read",
        () -> {
          responses.add(0, target.sendRequest(0, "GET", "/v1/keys/" + key, ""));
          return Set.of(200, 404).contains(responses.get(0).statusCode());
        });
    return responses.get(0).statusCode() == 404 ? null : responses.get(0).body();
  }

  private static void assertLinearizable(List<Operation> history) {
    System.out.println("checking " + history.size() + " operations");
    assertThat(history).hasSizeGreaterThan(5 * TestCluster.PROGRESS_ENTRY_COUNT);
    assertThat(LinearizabilityChecker.checkHistory(history))
        .isEqualTo(new SearchResult<Operation>(Verdict.PASS, null));
  }
}
