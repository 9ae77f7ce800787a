package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedVoterChangeIT {
  @Test
  void nextChangeRemovesLearner(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, ServerSettings.DEFAULTS)) {
      cluster.addNode(3);
      cluster.startNodes(0, 1, 2);
      cluster.waitUntilConfirmed(0, 1, 2);
      new Thread(new FutureTask<>(() -> cluster.sendRequest(0, "PUT", "/v1/voters", "A,B,D")))
          .start();
      cluster.waitForStatus(0, "D is a learner", status -> !status.get("learners").isEmpty());
      cluster.retryRequest(0, "PUT", "/v1/keys/key", "commits the learner");
      cluster.killNodes(0, 1, 2);
      cluster.startNodes(0, 1, 2);

      cluster.waitUntilConfirmed(0, 1, 2);
      int leaderId = cluster.waitForLeader(0);
      assertThat(cluster.sendRequest(leaderId, "PUT", "/v1/voters", "A,B").statusCode())
          .isEqualTo(409);
      assertThat(cluster.retryRequest(leaderId, "GET", "/v1/status", ""))
          .contains("\"learners\":[\"D\"]");

      assertThat(cluster.retryRequest(0, "PUT", "/v1/voters", "A,B,C")).contains("\"learners\":[]");

      FutureTask<?> first =
          new FutureTask<>(() -> cluster.sendRequest(leaderId, "PUT", "/v1/voters", "A,B,C,D"));
      new Thread(first).start();
      cluster.waitForStatus(
          leaderId, "D is a learner", status -> !status.get("learners").isEmpty());
      cluster.startNodes(3);
      assertThat(cluster.sendRequest(leaderId, "PUT", "/v1/voters", "A,B,C,D").statusCode())
          .as("a repetition waits for the pending change")
          .isEqualTo(200);
    }
  }

  /** A successor may have changed the voters again, so the pending result may be stale. */
  @Test
  void isolatedLeaderDoesNotJoinPendingChange(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, ServerSettings.DEFAULTS)) {
      cluster.addNode(3);
      cluster.startNodes(0, 1, 2);
      cluster.waitUntilConfirmed(0, 1, 2);
      int leaderId = cluster.waitForLeader(0);
      Callable<HttpResponse<String>> request =
          () -> cluster.sendRequest(leaderId, "PUT", "/v1/voters", "A,B,C,D");
      new Thread(new FutureTask<>(request)).start();
      cluster.waitForStatus(
          leaderId, "D is a learner", status -> !status.get("learners").isEmpty());

      cluster.killNodes((leaderId + 1) % 3, (leaderId + 2) % 3);

      assertThat(request.call().statusCode()).as("the status of a repetition").isEqualTo(503);
    }
  }
}
