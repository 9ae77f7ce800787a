package io.crashpoint.server;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replaced node of release 0.1.0 starts again. {@code .ci/previous-release} runs it. */
class FirstReleasePeerCheck extends RollbackFixture {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;

  /** The server refuses the handshake. In another host, the library must refuse the messages. */
  @ParameterizedTest(name = "embedded: {0}")
  @CsvSource({"false, protocol version is 1", "true, protocol of release 0.1.0"})
  void replacedNodeAndOldCopyGrantNoSecondLock(boolean embedded, String expectedMessage)
      throws Exception {
    if (embedded) {
      defaultHome = TestCluster.createEmbeddingHome(directory.resolve("home"));
    }
    String firstHome = TestCluster.getHome("0.1.0");
    String previousHome = TestCluster.getHome("0.2.0");
    startVoters(List.of(previousHome, previousHome, firstHome));
    cluster.waitUntilConfirmed(A, B);
    cluster.waitForLeader(C);
    cluster.retryRequest(C, "PUT", "/v1/keys/ready", "before the copy");
    cluster.copyNodeData(B, getCopyDirectory(B));
    long copiedIndex =
        cluster.waitForStatus(B, "it runs", status -> true).get("last_index").asLong();
    cluster.waitForStatus(
        C,
        "its log can win against the copy",
        status -> status.get("applied_index").asLong() >= copiedIndex);
    cluster.killNodes(C);
    cluster.addNode(D);
    proxy.addNode(D, cluster.getAddress(D).port());
    startNode(previousHome, D, false);
    cluster.retryRequest(A, "PUT", "/v1/voters", "A,B,D");
    cluster.waitUntilConfirmed(D);
    int[][] upgradeGroups = embedded ? new int[][] {{A}, {B}, {D}} : new int[][] {{A, B, D}};
    for (int[] nodeIds : upgradeGroups) {
      cluster.killNodes(nodeIds);
      for (int nodeId : nodeIds) {
        startNode(nodeId, false);
      }
      cluster.waitUntilConfirmed(nodeIds);
    }
    cluster.retryRequest(A, "PUT", LOCK, "first owner");

    proxy.separateNodes(B, C);
    restoreNode(B, false);
    startNode(firstHome, C, false);

    assertNeverAnswers(200, C, "PUT", LOCK);
    assertNeverAnswers(200, B, "PUT", LOCK);
    TestCluster.waitUntil("B logs why it refuses C", () -> readLog(B).contains(expectedMessage));
    proxy.separateNodes();
    assertValue(B, "first owner");
  }
}
