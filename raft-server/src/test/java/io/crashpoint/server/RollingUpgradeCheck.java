package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.server.load.LinearizabilityChecker;
import io.crashpoint.server.load.LoadGenerator;
import io.crashpoint.server.load.Operation;
import io.crashpoint.trace.codec.TraceEncoding;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Upgrades the library of three loaded voters, one at a time. {@code .ci/previous-release} runs it.
 */
class RollingUpgradeCheck {
  private static final ServerSettings SETTINGS =
      new ServerSettings(50, 1000, 300, 16, 0, TraceEncoding.BINARY, 1L << 30);

  @TempDir Path directory;

  @ParameterizedTest(name = "from {0}, the first leader is at position {1}")
  @CsvSource({"0.2.0, 0", "0.2.0, 1", "0.2.0, 2", "0.3.0, 0", "0.3.0, 1", "0.3.0, 2"})
  void servesWhileEachNodeIsReplaced(String release, int leaderPosition, @TempDir Path home)
      throws Exception {
    String previousHome = TestCluster.getHome(release);
    String upgradedHome = TestCluster.createEmbeddingHome(home);
    List<Operation> history;
    try (TestCluster cluster = new TestCluster(previousHome, directory, 3, SETTINGS)) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.startNode(previousHome, nodeId, List.of());
      }
      try (var load = new LoadGenerator(cluster.token, cluster.getUrls(), 4, leaderPosition)) {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
          cluster.waitForProgress(nodeId);
        }
        int leader = cluster.waitForLeader(0);
        for (int position = 0; position < 3; position++) {
          int nodeId = Math.floorMod(leader + position - leaderPosition, 3);
          cluster.killNodes(nodeId);
          cluster.waitForProgress((nodeId + 1) % 3);
          cluster.startNode(upgradedHome, nodeId, List.of());
          cluster.waitUntilConfirmed(nodeId);
          cluster.waitForProgress(nodeId);
        }
        history = load.readAllKeys();
      }
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        assertThat(cluster.directory.getNodeDirectory(nodeId).resolve("acknowledged-index"))
            .exists();
        assertThat(Files.readString(cluster.getLogFile(nodeId)))
            .doesNotContain("closing peer connection", "older copy;", "running without a trace");
      }
      cluster.killNodes(0, 1, 2);
      cluster.assertTracePasses();
    }
    assertThat(LinearizabilityChecker.checkHistory(history).verdict())
        .isEqualTo(LinearizabilityChecker.Verdict.PASS);
  }
}
