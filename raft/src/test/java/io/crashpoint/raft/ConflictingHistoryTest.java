package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.admin.Backups;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All disks roll back, the group commits "c", and C returns with the abandoned "b". */
class ConflictingHistoryTest {
  private static final int C = 2;

  @TempDir Path directory;

  /** Enough restarts that each of the two histories has the higher term in some case. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 100, b, c",
    "1, 8, 100, b, c",
    "8, 1, 100, b, c",
    // The longer history has compacted the index at which the other ends.
    "1, 1, 0, bbbbbbbbbbbbbb, c",
    "8, 1, 0, bbbbbbbbbbbbbb, c",
    "0, 1, 0, b, cccccccccccccc",
    "1, 4, 0, b, cccccccccccccc",
    // Release 0.5.0 kept the last 256 terms of a snapshot.
    "260, 1, 0, bbbbbbbbbbbbbb, c"
  })
  void atMostOneHistoryServes(
      int abandonedRestartCount,
      int laterRestartCount,
      int retainedEntries,
      String abandonedText,
      String laterText)
      throws IOException {
    RaftSettings settings = TestCluster.SETTINGS.withSnapshotPolicy(0, retainedEntries);
    try (TestCluster cluster = TestCluster.startServing(directory, settings, 3, 3)) {
      for (int nodeId = 0; nodeId <= C; nodeId++) {
        TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve("old-" + nodeId));
      }
      commitText(cluster, abandonedRestartCount, abandonedText);
      Path abandoned = directory.resolve("abandoned");
      TestFiles.copyTree(cluster.getDirectory(C), abandoned);
      for (int nodeId = 0; nodeId <= C; nodeId++) {
        TestFiles.replaceTree(directory.resolve("old-" + nodeId), cluster.getDirectory(nodeId));
      }
      commitText(cluster, laterRestartCount, laterText);
      TestFiles.replaceTree(abandoned, cluster.getDirectory(C));

      List<Path> directories = List.of(cluster.getDirectory(0), abandoned);
      assertThatThrownBy(() -> Backups.exportDirectories(directories, directory.resolve("backup")))
          .hasMessageContaining("lacks the committed entry");
      List<TestCluster.Member> members =
          IntStream.rangeClosed(0, C).mapToObj(cluster::startNode).toList();
      cluster.runFor(3000);

      if (members.stream().allMatch(member -> member.failure == null)) {
        // The stamps of each history have proved the rollback of the other.
        assertThat(cluster.findLeader()).isEqualTo(RaftNode.NO_NODE);
        assertThat(cluster.getStorageStatus(0)).isEqualTo(StorageStatus.LOST);
      } else {
        assertThat(members)
            .filteredOn(member -> member.failure != null)
            .allSatisfy(
                member -> assertThat(member.failure).hasMessageContaining("committed history"));
        assertThat(
                members.stream()
                    .filter(member -> member.failure == null)
                    .map(member -> member.stateMachine.getText())
                    .distinct())
            .hasSize(1);
      }
    }
  }

  /** Stops all nodes afterwards, each with a snapshot that proves {@code text} committed. */
  private static void commitText(TestCluster cluster, int restartCount, String text) {
    for (int count = 0; count < restartCount; count++) {
      cluster.close();
      cluster.runFor(10);
      IntStream.rangeClosed(0, C).forEach(cluster::startNode);
      cluster.runFor(20);
      cluster.getNode(0).startElection();
      IntStream.rangeClosed(0, C).forEach(cluster::waitUntilConfirmed);
    }
    cluster.writeText(text);
    for (int nodeId = 0; nodeId <= C; nodeId++) {
      cluster.awaitText(nodeId, "a" + text);
      cluster.awaitResult(cluster.getNode(nodeId).takeSnapshot());
    }
    cluster.close();
    cluster.runFor(10);
  }
}
