package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.model.linearizability.LinearizabilityChecker;
import io.crashpoint.model.linearizability.Operation;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.server.load.LoadGenerator;
import io.crashpoint.trace.codec.TraceEncoding;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades three loaded voters from each earlier release. {@code .ci/previous-release} runs it. */
class UpgradeCheck {
  private static final ServerSettings SETTINGS =
      new ServerSettings(50, 1000, 300, 16, 0, TraceEncoding.BINARY, 1L << 30);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
  void keepsEveryWriteWhenAllNodesAreReplaced(String release) throws Exception {
    String previousHome = TestCluster.getHome(release);
    List<Operation> history;
    try (TestCluster cluster = new TestCluster(previousHome, directory, 3, SETTINGS)) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.startNode(previousHome, nodeId, List.of());
      }
      try (var load = new LoadGenerator(cluster.token, cluster.getUrls(), 4, 1)) {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
          cluster.waitForProgress(nodeId);
        }
        cluster.killNodes(0, 1, 2);
        if (release.compareTo("0.4.0") < 0) {
          cluster.assertStartRefused(0, "names no cluster");
          adoptNodes(cluster);
        }
        cluster.startNodes(0, 1, 2);
        cluster.waitUntilConfirmed(0, 1, 2);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
          cluster.killNodes(nodeId);
          cluster.waitForProgress((nodeId + 1) % 3);
          cluster.startNodes(nodeId);
          cluster.waitUntilConfirmed(nodeId);
          cluster.waitForProgress(nodeId);
        }
        history = load.readAllKeys();
      }
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        assertThat(Files.readString(cluster.getLogFile(nodeId)))
            .doesNotContain("closing peer connection", "older copy;", "running without a trace");
      }
      cluster.killNodes(0, 1, 2);
      cluster.assertTracePasses();
    }
    assertThat(LinearizabilityChecker.checkHistory(history).verdict()).isEqualTo(Verdict.PASS);
  }

  /**
   * Two voters had a trusted start without the third, and so have terms and stamps of their own.
   */
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
  void exportsAndOpensDirectoriesAfterTrustedStart(String release) throws Exception {
    String previousHome = TestCluster.getHome(release);
    try (TestCluster cluster =
        new TestCluster(previousHome, directory.resolve("old"), 3, SETTINGS)) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.startNode(previousHome, nodeId, List.of());
      }
      cluster.retryRequest(0, "PUT", "/v1/keys/first", "in the snapshot");
      cluster.retryRequest(cluster.waitForLeader(0), "POST", "/v1/snapshot", "");
      cluster.killNodes(0, 1, 2);
      for (int nodeId = 0; nodeId < 2; nodeId++) {
        // The first release needs no option to serve with a bare majority.
        cluster.startNode(
            previousHome, nodeId, release.equals("0.1.0") ? List.of() : List.of("--trust-disk"));
      }
      cluster.retryRequest(0, "PUT", "/v1/keys/second", "in the log");
      cluster.killNodes(0, 1);
      Path file = directory.resolve("backup");
      TestCluster.runCommand(
          0,
          "cluster",
          "export",
          cluster.directory.getNodeDirectory(2),
          cluster.directory.getNodeDirectory(1),
          "--output",
          file);

      try (TestCluster restored = cluster.restoreCluster(file, directory.resolve("new"), 3)) {
        assertServesBothKeys(restored);
      }
      adoptNodes(cluster);
      assertServesBothKeys(cluster);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 409", "2, 200"})
  void smallGroupOpensAndOnlyPairGrows(int voterCount, int expectedStatus) throws Exception {
    String previousHome = TestCluster.getHome("0.4.0");
    int[] voterIds = IntStream.range(0, voterCount).toArray();
    try (TestCluster cluster = new TestCluster(previousHome, directory, voterCount, SETTINGS)) {
      for (int nodeId : voterIds) {
        cluster.startNode(previousHome, nodeId, List.of());
      }
      cluster.retryRequest(0, "PUT", "/v1/keys/key", "saved");
      cluster.killNodes(voterIds);
      for (int nodeId = voterCount; nodeId < 3; nodeId++) {
        cluster.addNode(nodeId);
      }

      if (voterCount == 1) {
        cluster.assertStartRefused(0, "before its cluster grew");
        TestCluster.runCommand(
            0, "cluster", "adopt", "--data", cluster.directory.path(), "--node", "A");
      }

      cluster.startNodes(0, 1, 2);

      assertThat(cluster.retryRequest(0, "GET", "/v1/keys/key", "")).isEqualTo("saved");
      assertThat(cluster.sendRequest(0, "PUT", "/v1/voters", "A,B,C").statusCode())
          .isEqualTo(expectedStatus);
    }
  }

  private static void adoptNodes(TestCluster cluster) {
    TestCluster.runCommand(
        0, "cluster", "adopt", "--data", cluster.directory.path(), "--node", "A,B,C");
  }

  private static void assertServesBothKeys(TestCluster cluster) throws Exception {
    cluster.startNodes(0, 1, 2);
    cluster.waitUntilConfirmed(0, 1, 2);
    assertThat(cluster.retryRequest(2, "GET", "/v1/keys/first", "")).isEqualTo("in the snapshot");
    assertThat(cluster.retryRequest(2, "GET", "/v1/keys/second", "")).isEqualTo("in the log");
    cluster.retryRequest(2, "PUT", "/v1/keys/third", "");
  }
}
