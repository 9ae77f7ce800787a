package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three voters whose store has reached its limit. */
class FullStoreIT {
  private static final String VALUE = "x".repeat(65_536);

  @Test
  void followerAcceptsPutAfterDelete(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, ServerSettings.DEFAULTS)) {
      cluster.startNodes(0, 1, 2);
      cluster.waitUntilConfirmed(0, 1, 2);
      int followerId = (cluster.waitForLeader(0) + 1) % 3;
      int keyCount = 0;
      while (putValue(cluster, followerId, "key" + keyCount) != 507) {
        assertThat(++keyCount).isLessThan(1000);
      }

      for (int round = 0; round < 10; round++) {
        cluster.retryRequest(followerId, "DELETE", "/v1/keys/key" + round, "");
        assertThat(putValue(cluster, followerId, "key" + round)).isNotEqualTo(507);
        // The follower learns of the commit with the next heartbeat, and its copy is full again.
        Thread.sleep(2L * ServerSettings.DEFAULTS.heartbeatIntervalMillis());
      }
    }
  }

  private static int putValue(TestCluster cluster, int nodeId, String key) throws Exception {
    return cluster.sendRequest(nodeId, "PUT", "/v1/keys/" + key, VALUE).statusCode();
  }
}
