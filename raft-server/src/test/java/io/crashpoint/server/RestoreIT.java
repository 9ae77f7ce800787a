package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.server.config.ServerSettings;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the server itself detects about a restored node directory. */
class RestoreIT extends RollbackFixture {
  @Test
  void fileCopyOfFormerOnlyVoterNeitherLeadsNorIsTrusted() throws Exception {
    startVoters(List.of(TestCluster.HOME));
    cluster.copyNodeData(0, getCopyDirectory(0));
    startSpares(1, 2);
    cluster.retryRequest(0, "PUT", "/v1/voters", "A,B,C");
    cluster.retryRequest(0, "PUT", LOCK, "first owner");
    cluster.killNodes(0);
    cluster.restoreFileCopy(0, getCopyDirectory(0));
    proxy.separateNodes(0);

    cluster.assertStartRefused(0, "--trust-disk", "--trust-disk is refused");
    startNode(0, false);

    assertNeverAnswers(200, 0, "PUT", LOCK);
    proxy.separateNodes();
    assertValue(0, "first owner");
  }

  @Test
  void movedOnlyVoterServesAfterOneTrustedStart() throws Exception {
    startVoters(List.of(TestCluster.HOME));
    cluster.retryRequest(0, "PUT", KEY, "saved");
    cluster.copyNodeData(0, getCopyDirectory(0));
    cluster.killNodes(0);
    cluster.restoreFileCopy(0, getCopyDirectory(0));
    startNode(0, false);
    cluster.waitForStatus(0, "it is lost", status -> status.get("catching_up").asBoolean());
    cluster.killNodes(0);

    cluster.startNode(
        TestCluster.HOME,
        0,
        List.of("--listen", PartitionProxy.NODE_HOST, "--restored", "--trust-disk"));
    cluster.waitUntilConfirmed(0);
    cluster.killNodes(0);
    startNode(0, false);

    assertValue(0, "saved");
  }

  @Test
  void refusesDirectoryOfAnotherCluster() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"), 1, ServerSettings.DEFAULTS);
    try (var other = new TestCluster(directory.resolve("other"), 1, ServerSettings.DEFAULTS)) {
      cluster.restoreFileCopy(0, other.directory.getNodeDirectory(0));
    }
    cluster.assertStartRefused(0, "--restored", "belongs to another cluster");
    assertThat(cluster.directory.getNodeDirectory(0).resolve("incarnation")).doesNotExist();
  }

  @Test
  void ignoresEntriesOfAnotherClusterWithoutClusterId() throws Exception {
    try (var other = new TestCluster(directory.resolve("other"), 1, ServerSettings.DEFAULTS)) {
      // A trusted start gives the foreign entries the higher term.
      other.startNode(TestCluster.HOME, 0, List.of("--trust-disk"));
      other.retryRequest(0, "PUT", KEY, "foreign");
      other.copyNodeData(0, getCopyDirectory(0));
    }
    Files.delete(getCopyDirectory(0).resolve("cluster-id"));
    Files.delete(getCopyDirectory(0).resolve("acknowledged-index"));
    startVoters(Collections.nCopies(3, TestCluster.HOME));
    cluster.waitUntilConfirmed(0, 1, 2);
    cluster.retryRequest(0, "PUT", KEY, "saved");

    cluster.killNodes(1, 2);
    restoreNode(0, true);
    startNode(1, false);
    startNode(2, false);

    assertThat(cluster.waitForStatus(0, "it runs", status -> true).get("term").asLong())
        .isLessThan(1 << 20);
    assertValue(0, "saved");
  }

  @Test
  void tracePassesAfterUnannouncedVolumeSnapshot() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"), 3, ServerSettings.DEFAULTS);
    cluster.startNodes(0, 1, 2);
    cluster.waitUntilConfirmed(0, 1, 2);
    int follower = (cluster.waitForLeader(0) + 1) % 3;
    cluster.copyNodeData(follower, getCopyDirectory(follower));
    for (int index = 0; index < 100; index++) {
      cluster.retryRequest(follower, "PUT", KEY, "value " + index);
    }
    cluster.killNodes(follower);
    cluster.restoreVolumeSnapshot(follower, getCopyDirectory(follower));
    cluster.startNodes(follower);
    assertValue(follower, "value 99");
    cluster.killNodes(0, 1, 2);
    cluster.assertTracePasses();
  }
}
