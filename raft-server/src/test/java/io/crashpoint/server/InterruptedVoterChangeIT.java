package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedVoterChangeIT {
  @Test
  void nextChangeRemovesLearner(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, ServerSettings.DEFAULTS)) {
      cluster.addNode(1);
      cluster.startNodes(0);
      cluster.waitUntilConfirmed(0);
      new Thread(new FutureTask<>(() -> cluster.sendRequest(0, "PUT", "/v1/voters", "A,B")))
          .start();
      cluster.waitForStatus(0, "B is a learner", status -> !status.get("learners").isEmpty());
      cluster.retryRequest(0, "PUT", "/v1/keys/key", "commits the learner");
      cluster.killNodes(0);
      cluster.startNodes(0);

      assertThat(cluster.retryRequest(0, "PUT", "/v1/voters", "A")).contains("\"learners\":[]");
    }
  }
}
