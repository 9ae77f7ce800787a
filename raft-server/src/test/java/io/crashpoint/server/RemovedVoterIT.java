package io.crashpoint.server;

import io.crashpoint.server.config.NodeNames;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two voters become one and then three; that one returns on an old copy beside the removed one. */
class RemovedVoterIT extends RollbackFixture {
  @ParameterizedTest(name = "the first leader is retained: {0}")
  @ValueSource(booleans = {true, false})
  void formerPairGrantsNoSecondLock(boolean leaderRetained) throws Exception {
    startVoters(2);
    startSpares(2, 3);
    cluster.waitUntilConfirmed(0, 1);
    int leader = cluster.waitForLeader(0);
    int retained = leaderRetained ? leader : 1 - leader;
    String retainedName = NodeNames.formatName(retained);
    cluster.copyNodeData(retained, getCopyDirectory(retained));
    cluster.retryRequest(leader, "PUT", "/v1/voters", retainedName);
    cluster.retryRequest(retained, "PUT", "/v1/voters", retainedName + ",C,D");
    cluster.retryRequest(retained, "PUT", LOCK, "first owner");
    assertValue(2, "first owner");

    proxy.separateNodes(0, 1);
    restoreNode(retained, false);

    assertNeverAnswers(200, retained, "PUT", LOCK);
    proxy.separateNodes();
    assertValue(retained, "first owner");
  }
}
