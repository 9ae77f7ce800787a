package io.crashpoint.server;

import io.crashpoint.server.config.NodeNames;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of five voters returns on an older copy, among voters that never saw what it lost. */
@Tag("long")
class DiskRollbackIT extends RollbackFixture {
  private int leader;
  private int[] followers;

  @BeforeEach
  void startCluster() throws Exception {
    startVoters(5);
    cluster.waitUntilConfirmed(0, 1, 2, 3, 4);
    leader = cluster.waitForLeader(0);
    followers = IntStream.range(0, 5).filter(nodeId -> nodeId != leader).toArray();
  }

  @ParameterizedTest(name = "detectable: {0}")
  @ValueSource(booleans = {false, true})
  void restartOfAllKeepsWrite(boolean detectable) throws Exception {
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

    restoreNode(voters[0], detectable);
    startNode(voters[1]);
    startNode(voters[2]);

    assertNeverAnswers(404, voters[1], "GET", KEY);
    TestCluster.waitUntil(
        "a node logs why it waits",
        () -> (readLog(voters[1]) + readLog(voters[2])).contains("waiting for more voters"));
    startNode(leader);
    // Four of five may include two old copies, so they need not serve.
    cluster.waitForStatus(leader, "it runs", status -> true);
    assertNeverAnswers(404, voters[1], "GET", KEY);
    startNode(newLeader);
    assertValue(voters[0], "saved");
  }

  @ParameterizedTest(name = "detectable: {0}")
  @ValueSource(booleans = {false, true})
  void restoredLeaderKeepsWrite(boolean detectable) throws Exception {
    cluster.copyNodeData(leader, getCopyDirectory(leader));
    proxy.separateNodes(followers[0], followers[1]);
    cluster.retryRequest(leader, "PUT", KEY, "saved");
    cluster.signalNode(followers[2], "STOP");
    cluster.signalNode(followers[3], "STOP");

    restoreNode(leader, detectable);
    proxy.separateNodes();

    assertNeverAnswers(404, leader, "GET", KEY);
    cluster.signalNode(followers[2], "CONT");
    cluster.signalNode(followers[3], "CONT");
    assertValue(leader, "saved");
  }

  @ParameterizedTest(name = "detectable: {0}")
  @ValueSource(booleans = {false, true})
  void replacedVotersGrantNoSecondLock(boolean detectable) throws Exception {
    int restored = followers[0];
    cluster.copyNodeData(restored, getCopyDirectory(restored));
    proxy.separateNodes(followers[1], followers[2]);
    startSpares(5, 6);
    String voters =
        IntStream.of(leader, restored, followers[3], 5, 6)
            .mapToObj(NodeNames::formatName)
            .collect(Collectors.joining(","));
    cluster.retryRequest(leader, "PUT", "/v1/voters", voters);
    cluster.retryRequest(leader, "PUT", LOCK, "first owner");

    proxy.separateNodes(restored, followers[1], followers[2]);
    restoreNode(restored, detectable);

    assertNeverAnswers(200, restored, "PUT", LOCK);
    proxy.separateNodes();
    assertValue(restored, "first owner");
  }
}
