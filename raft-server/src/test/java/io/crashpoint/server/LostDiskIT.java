package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.trace.codec.TraceEncoding;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostDiskIT {
  @TempDir Path directory;

  @Test
  void nodeWithLostDiskElectsNoLeaderThatLacksSavedWrite() throws Exception {
    var settings = new ServerSettings(20, 200, 0, 0, 0, TraceEncoding.NDJSON, 0);
    try (TestCluster cluster = new TestCluster(directory, 3, settings)) {
      cluster.startNodes(0, 1, 2);
      cluster.waitUntilConfirmed(0, 1, 2);
      cluster.killNodes(2);
      cluster.retryRequest(0, "PUT", "/v1/keys/key", "saved on A and B");
      cluster.killNodes(0, 1);
      cluster.deleteNodeData(1);

      cluster.startNodes(1, 2);
      cluster.waitForStatus(1, "it abstains", status -> status.get("catching_up").asBoolean());
      cluster.waitForStatus(2, "it runs", status -> true);
      for (int attempt = 0; attempt < 10; attempt++) {
        assertThat(cluster.sendRequest(2, "GET", "/v1/keys/key", "").statusCode()).isEqualTo(503);
        Thread.sleep(settings.electionTimeoutMillis());
      }

      cluster.startNodes(0);
      cluster.waitUntilConfirmed(1, 2);
      cluster.killNodes(0);
      cluster.retryRequest(1, "PUT", "/v1/keys/key?expected=saved%20on%20A%20and%20B", "next");
    }
  }
}
