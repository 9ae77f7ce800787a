package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.trace.codec.TraceEncoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** The fixture of the tests that partition server processes and restore one on an older copy. */
abstract class RollbackFixture {
  static final String KEY = "/v1/keys/key";
  static final String LOCK = KEY + "?absent=true";

  private static final ServerSettings SETTINGS =
      new ServerSettings(50, 500, 0, 0, 0, TraceEncoding.BINARY, 0);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);

  @TempDir Path directory;
  final PartitionProxy proxy = new PartitionProxy();
  TestCluster cluster;

  /** Starts the voters of a new cluster, and waits for a first write. */
  void startVoters(int voterCount) throws Exception {
    startVoters(new TestCluster(directory.resolve("cluster"), voterCount, SETTINGS), voterCount);
  }

  void startVoters(TestCluster newCluster, int voterCount) throws Exception {
    cluster = newCluster;
    for (int nodeId = 0; nodeId < voterCount; nodeId++) {
      proxy.addNode(nodeId, cluster.getAddress(nodeId).port());
      startNode(nodeId);
    }
    cluster.retryRequest(0, "PUT", "/v1/keys/ready", "");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
    proxy.close();
  }

  void startSpares(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      cluster.addNode(nodeId);
      proxy.addNode(nodeId, cluster.getAddress(nodeId).port());
      startNode(nodeId);
    }
  }

  void startNode(int nodeId) throws IOException {
    cluster.startNode(TestCluster.HOME, nodeId, List.of("--listen", PartitionProxy.NODE_HOST));
  }

  /** Restores a file copy if {@code detectable}, and otherwise the like of a volume snapshot. */
  void restoreNode(int nodeId, boolean detectable) throws Exception {
    cluster.killNodes(nodeId);
    if (detectable) {
      cluster.restoreFileCopy(nodeId, getCopyDirectory(nodeId));
    } else {
      cluster.restoreVolumeSnapshot(nodeId, getCopyDirectory(nodeId));
    }
    startNode(nodeId);
    cluster.waitForStatus(nodeId, "it runs", status -> true);
  }

  Path getCopyDirectory(int nodeId) {
    return directory.resolve("copy-" + nodeId);
  }

  String readLog(int nodeId) throws IOException {
    return Files.readString(cluster.getLogFile(nodeId));
  }

  void assertNeverAnswers(int statusCode, int nodeId, String method, String target)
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

  void assertValue(int nodeId, String expectedValue) throws Exception {
    cluster.waitUntilConfirmed(nodeId);
    assertThat(cluster.retryRequest(nodeId, "GET", KEY, "")).isEqualTo(expectedValue);
  }
}
