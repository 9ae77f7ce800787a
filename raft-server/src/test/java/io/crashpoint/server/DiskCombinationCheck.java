package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.admin.Backups;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.trace.codec.TraceEncoding;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Five voters restart with every combination of intact, old and empty disks, up to symmetry. Only
 * the leader and two followers had stored the last write. The old disks are like volume snapshots,
 * which the server cannot detect. {@code .ci/restore} runs it.
 */
@Execution(ExecutionMode.CONCURRENT)
class DiskCombinationCheck {
  private static final ServerSettings SETTINGS =
      new ServerSettings(50, 500, 0, 0, 0, TraceEncoding.BINARY, 0);
  private static final int[] NODE_IDS = {0, 1, 2, 3, 4};
  private static final int HOLDER_COUNT = 3;
  private static final long SETTLE_MILLIS = 2000;
  private static final String KEY = "/v1/keys/key";

  /** The order of the constants picks one of the combinations that are symmetric. */
  enum Disk {
    INTACT,
    OLD,
    EMPTY
  }

  @TempDir static Path sourceDirectory;
  private static TestCluster source;

  /** The leader, the two other holders of the last write, and the two that lack it. */
  private static int[] nodeIdsByRole;

  @BeforeAll
  static void recordDisks() throws Exception {
    try (TestCluster cluster = new TestCluster(sourceDirectory.resolve("cluster"), 5, SETTINGS)) {
      source = cluster;
      cluster.startNodes(NODE_IDS);
      cluster.waitUntilConfirmed(NODE_IDS);
      // The nodes save each other's stamps after the confirmation. A copy from before that would be
      // proved old by its peers, and so be lost like an empty disk.
      Thread.sleep(SETTLE_MILLIS);
      cluster.retryRequest(0, "PUT", KEY, "old");
      int leader = cluster.waitForLeader(0);
      nodeIdsByRole = IntStream.range(0, 5).map(offset -> (leader + offset) % 5).toArray();
      long index =
          cluster.waitForStatus(leader, "it runs", status -> true).get("last_index").asLong();
      for (int nodeId : NODE_IDS) {
        cluster.waitForStatus(
            nodeId, "it has the write", status -> status.get("applied_index").asLong() >= index);
      }
      for (int nodeId : NODE_IDS) {
        cluster.copyNodeData(nodeId, getOldCopy(nodeId));
      }
      cluster.retryRequest(leader, "PUT", "/v1/keys/other", "after the old copies");
      for (int role = HOLDER_COUNT; role < NODE_IDS.length; role++) {
        cluster.waitForStatus(
            nodeIdsByRole[role],
            "it is ahead of its copy",
            status -> status.get("applied_index").asLong() > index);
        cluster.killNodes(nodeIdsByRole[role]);
      }
      cluster.retryRequest(leader, "PUT", KEY, "last");
    }
  }

  static List<List<Disk>> listCombinations() {
    List<List<Disk>> pairs = new ArrayList<>();
    for (Disk first : Disk.values()) {
      Stream.of(Disk.values())
          .filter(second -> first.compareTo(second) <= 0)
          .forEach(second -> pairs.add(List.of(first, second)));
    }
    List<List<Disk>> combinations = new ArrayList<>();
    for (Disk leader : Disk.values()) {
      for (List<Disk> holders : pairs) {
        for (List<Disk> others : pairs) {
          combinations.add(
              Stream.of(List.of(leader), holders, others).flatMap(List::stream).toList());
        }
      }
    }
    return combinations;
  }

  @ParameterizedTest(name = "leader, two holders, two others: {0}")
  @MethodSource("listCombinations")
  void losesNoWriteThatSomeDiskHolds(List<Disk> disks, @TempDir Path directory) throws Exception {
    boolean held = disks.subList(0, HOLDER_COUNT).contains(Disk.INTACT);
    try (TestCluster cluster = source.cloneConfiguration(directory)) {
      for (int role = 0; role < disks.size(); role++) {
        int nodeId = nodeIdsByRole[role];
        Path target = cluster.directory.getNodeDirectory(nodeId);
        if (disks.get(role) != Disk.EMPTY) {
          TestCluster.copyTree(
              disks.get(role) == Disk.OLD
                  ? getOldCopy(nodeId)
                  : source.directory.getNodeDirectory(nodeId),
              target);
          Files.delete(target.resolve("marker-state"));
        }
      }

      cluster.startNodes(NODE_IDS);

      if (Collections.frequency(disks, Disk.EMPTY) <= 2) {
        cluster.waitUntilConfirmed(NODE_IDS);
        assertThat(cluster.retryRequest(0, "GET", KEY, "")).isEqualTo(held ? "last" : "old");
        cluster.retryRequest(0, "PUT", KEY, "next");
      } else {
        cluster.assertUnavailable(KEY, NODE_IDS);
        if (held) {
          assertExportHoldsLastWrite(cluster, directory);
        }
      }
    }
  }

  private static void assertExportHoldsLastWrite(TestCluster cluster, Path directory)
      throws Exception {
    cluster.killNodes(NODE_IDS);
    Path file = directory.resolve("backup");
    Backups.exportDirectories(
        IntStream.of(NODE_IDS).mapToObj(cluster.directory::getNodeDirectory).toList(), file);
    try (TestCluster restored = cluster.restoreCluster(file, directory.resolve("restored"), 1)) {
      restored.startNodes(0);
      assertThat(restored.retryRequest(0, "GET", KEY, "")).isEqualTo("last");
    }
  }

  private static Path getOldCopy(int nodeId) {
    return sourceDirectory.resolve("old-" + nodeId);
  }
}
