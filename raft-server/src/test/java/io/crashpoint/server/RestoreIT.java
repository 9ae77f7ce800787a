package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.trace.codec.TraceEncoding;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the server detects about a restored node directory, and the commands of a restore. */
class RestoreIT extends RollbackFixture {
  @Test
  void fileCopyOfOnlyVoterDoesNotLeadAndIsExported() throws Exception {
    var settings = new ServerSettings(50, 500, 0, 0, 0, TraceEncoding.BINARY, 1L << 30);
    startVoters(new TestCluster(directory.resolve("cluster"), 1, settings), 1);
    cluster.retryRequest(0, "PUT", KEY, "saved");
    cluster.copyNodeData(0, getCopyDirectory(0));
    restoreNode(0, true);
    assertNeverAnswers(200, 0, "GET", KEY);
    Path file = directory.resolve("backup");
    Object[] export = {
      "cluster", "export", cluster.directory.getNodeDirectory(0), "--output", file
    };
    assertThat(TestCluster.runCommand(2, export)).contains("stop it first");
    cluster.killNodes(0);

    TestCluster.runCommand(0, export);

    assertThat(TestCluster.runCommand(2, export)).contains("must be a new file");
    try (TestCluster restored = cluster.restoreCluster(file, directory.resolve("restored"), 3)) {
      restored.startNodes(0, 1, 2);
      assertThat(restored.retryRequest(2, "GET", KEY, "")).isEqualTo("saved");
      restored.retryRequest(2, "PUT", KEY, "next");
      restored.terminateNodes(0, 1, 2);
      restored.assertTracePasses();
    }
  }

  @Test
  void backupOfSeveralChunksCreatesAnotherCluster() throws Exception {
    var settings = new ServerSettings(50, 500, 0, 0, 3_000_000, TraceEncoding.BINARY, 1L << 30);
    startVoters(new TestCluster(directory.resolve("cluster"), 1, settings), 1);
    cluster.retryRequest(0, "PUT", KEY, "saved");
    Path file = directory.resolve("backup");
    Files.writeString(directory.resolve("backup.partial.tmp"), "of an interrupted command");
    TestCluster.runCommand(
        0, "cluster", "backup", "--data", cluster.directory.path(), "--output", file);
    cluster.retryRequest(0, "PUT", KEY, "later");
    assertThat(cluster.sendRequest(0, "GET", "/v1/backups/unknown/0", "").statusCode())
        .isEqualTo(404);

    Path path = directory.resolve("restored");
    Path cutFile =
        Files.write(directory.resolve("cut"), Arrays.copyOf(Files.readAllBytes(file), 2_000_000));
    assertThat(
            TestCluster.runCommand(
                2, "cluster", "init", "--data", path, "--from", cutFile, "127.0.0.1:1"))
        .contains("truncated");
    assertThat(path).doesNotExist();
    try (TestCluster restored = cluster.restoreCluster(file, path, 1)) {
      assertThat(restored.token.getValue()).isNotEqualTo(cluster.token.getValue());
      assertThat(TestCluster.runCommand(2, "cluster", "up", "--data", path, "--from", file))
          .contains("already holds a cluster");
      restored.startNodes(0);
      assertThat(restored.retryRequest(0, "GET", KEY, "")).isEqualTo("saved");
      restored.retryRequest(0, "PUT", KEY, "next");
      restored.terminateNodes(0);
      restored.assertTracePasses();

      cluster.killNodes(0);
      restored.restoreFileCopy(0, cluster.directory.getNodeDirectory(0));
      restored.assertStartRefused(0, "belongs to another cluster");
    }
  }

  @Test
  void refusesDirectoryWithoutClusterIdUntilItIsAdopted() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"), 1, ServerSettings.DEFAULTS);
    Path nodeDirectory = cluster.directory.getNodeDirectory(0);
    cluster.deleteNodeData(0);
    RaftNode.formatStorage(0, nodeDirectory, NodeSet.of(0));

    cluster.assertStartRefused(0, "names no cluster");

    assertThat(nodeDirectory.resolve("incarnation")).doesNotExist();
    TestCluster.runCommand(
        0, "cluster", "adopt", "--data", cluster.directory.path(), "--node", "A");
    cluster.startNodes(0);
    cluster.retryRequest(0, "PUT", KEY, "saved");
  }

  /** A trace that has rolled back with the storage cannot tell a rollback from a faulty library. */
  @ParameterizedTest
  @CsvSource({"false, PARTIAL_PASS", "true, INCONCLUSIVE"})
  void volumeSnapshotCausesNoFalseAlarm(boolean traceIncluded, Verdict expectedVerdict)
      throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"), 3, ServerSettings.DEFAULTS);
    cluster.startNodes(0, 1, 2);
    cluster.waitUntilConfirmed(0, 1, 2);
    int follower = (cluster.waitForLeader(0) + 1) % 3;
    cluster.killNodes(follower);
    Path nodeDirectory = cluster.directory.getNodeDirectory(follower);
    TestCluster.copyTree(nodeDirectory, getCopyDirectory(follower));
    Map<Path, byte[]> traceFiles = new HashMap<>();
    try (var paths =
        Files.newDirectoryStream(
            cluster.directory.getTraceDirectory(), nodeDirectory.getFileName() + ".*")) {
      for (Path path : paths) {
        traceFiles.put(path, Files.readAllBytes(path));
      }
    }
    cluster.startNodes(follower);
    for (int index = 0; index < 100; index++) {
      cluster.retryRequest(follower, "PUT", KEY, "value " + index);
    }
    // The follower must have acknowledged entries that the restore removes.
    assertValue(follower, "value 99");
    cluster.killNodes(follower);
    cluster.restoreVolumeSnapshot(follower, getCopyDirectory(follower));
    for (Path path : traceIncluded ? traceFiles.keySet() : Set.<Path>of()) {
      Files.write(path, traceFiles.get(path));
    }

    cluster.startNodes(follower);

    assertValue(follower, "value 99");
    cluster.killNodes(0, 1, 2);
    ValidationResult result = cluster.validateTrace();
    assertThat(result.verdict()).as("%s", result).isEqualTo(expectedVerdict);
  }

  /** The node's own trace proves the loss, which no volume snapshot explains. */
  @Test
  void lostEntriesAreAViolationWithTheTraceBesideTheStorage() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"), 3, ServerSettings.DEFAULTS);
    cluster.startNodes(0, 1, 2);
    cluster.waitUntilConfirmed(0, 1, 2);
    int follower = (cluster.waitForLeader(0) + 1) % 3;
    cluster.killNodes(follower);
    Path nodeDirectory = cluster.directory.getNodeDirectory(follower);
    TestCluster.copyTree(nodeDirectory, getCopyDirectory(follower));
    cluster.startNodes(follower);
    cluster.waitUntilConfirmed(follower);
    for (int index = 0; index < 100; index++) {
      cluster.retryRequest(follower, "PUT", KEY, "value " + index);
    }
    cluster.killNodes(follower);
    byte[] position = Files.readAllBytes(nodeDirectory.resolve("incarnation"));
    cluster.restoreVolumeSnapshot(follower, getCopyDirectory(follower));
    Files.write(nodeDirectory.resolve("incarnation"), position);

    cluster.startNodes(follower);

    cluster.waitUntilConfirmed(follower);
    cluster.killNodes(0, 1, 2);
    ValidationResult result = cluster.validateTrace();
    assertThat(result.verdict()).as("%s", result).isEqualTo(Verdict.VIOLATION);
    assertThat(result.violations().get(0).node()).isEqualTo(follower);
  }
}
