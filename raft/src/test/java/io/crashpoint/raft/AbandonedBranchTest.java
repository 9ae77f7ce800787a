package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** After a restore of the whole group, C returns on a copy of the history that it abandoned. */
class AbandonedBranchTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final List<Integer> VOTERS = List.of(A, B, C);
  private static final List<Integer> MAJORITY = List.of(A, B);
  private static final int RESTORE_DURATION_MILLIS = 10_000;

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void createFirstBackup() throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 3);
    saveBackup("first");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"NORMAL", "RESTORED"})
  void laterRestoreOutranksEarlierRestore(StartMode startMode) throws IOException {
    // Each pair of restores draws other term increments.
    for (int pairCount = 0; pairCount < 6; pairCount++) {
      restoreGroup();
      cluster.writeText("x");
      cluster.awaitText(C, "ax");
      saveBackup("abandoned-" + pairCount);
      restoreGroup();
      cluster.writeText("b");

      restartGroupWithCopy("abandoned-" + pairCount, startMode);

      assertMajorityKeepsItsHistory();
    }
  }

  /** Expected failure (fast-clock-disables-restore-order): the abandoned "x" replaces "b". */
  @Test
  void laterRestoreOutranksEarlierRestoreAfterFastClock() throws IOException {
    cluster.wallClockOffsetMillis = 86_400_000;
    restoreGroup();
    cluster.awaitLeader();
    cluster.runFor(100);
    cluster.wallClockOffsetMillis = 0;
    for (int nodeId : VOTERS) {
      TestFiles.deleteTree(directory.resolve("first-" + nodeId));
    }
    saveBackup("first");

    assertThatThrownBy(() -> laterRestoreOutranksEarlierRestore(StartMode.RESTORED))
        .hasMessageContaining("\"axc\"");
  }

  @Test
  void restoreWithoutTrustedElectionOutranksAbandonedBranch() throws IOException {
    for (int restartCount = 0; restartCount < 5; restartCount++) {
      restartGroup();
    }
    saveBackup("abandoned");
    VOTERS.forEach(nodeId -> cluster.setIsolated(nodeId, true));
    restoreGroup();
    VOTERS.forEach(nodeId -> cluster.setIsolated(nodeId, false));
    restartGroup();
    cluster.writeText("b");

    restartGroupWithCopy("abandoned", StartMode.RESTORED);

    assertMajorityKeepsItsHistory();
  }

  @Test
  void stampsOfAbandonedBranchMakeNoVoterLost() throws IOException {
    cluster.writeText("x".repeat(20));
    restartGroup();
    restartGroup();
    saveBackup("abandoned");
    restoreGroup();
    cluster.writeText("b");
    restartGroup();
    cluster.stopNode(C);
    cluster.runFor(1000);

    restoreNode(C, "abandoned", StartMode.RESTORED);

    assertMajorityKeepsItsHistory();
  }

  @Test
  void nodeWithAbandonedSnapshotCatchesUpOnceEmptied() throws IOException {
    abandonSnapshot();

    restartGroupWithCopy("abandoned", StartMode.RESTORED);

    cluster.runUntil(() -> cluster.getMember(C).failure != null);
    assertMajorityKeepsItsHistory();
  }

  /** Expected failure (restore-from-two-branches-never-serves): B is never confirmed. */
  @Test
  void majorityFromTwoBranchesServes() throws IOException {
    abandonSnapshot();
    saveBackup("newest");
    VOTERS.forEach(cluster::stopNode);
    cluster.runFor(RESTORE_DURATION_MILLIS);

    restoreNode(A, "newest", StartMode.TRUSTED);
    restoreNode(C, "abandoned", StartMode.TRUSTED);
    TestFiles.deleteTree(cluster.getDirectory(B));
    cluster.startNode(B);

    assertThatThrownBy(() -> cluster.waitUntilConfirmed(B)).hasMessageContaining("virtual time");
    assertThat(cluster.getMember(C).failure).hasMessageContaining("committed history");
  }

  private void abandonSnapshot() throws IOException {
    cluster.writeText("x");
    cluster.awaitText(C, "ax");
    cluster.awaitResult(cluster.getNode(C).takeSnapshot());
    saveBackup("abandoned");
    restoreGroup();
    cluster.writeText("b");
    VOTERS.forEach(nodeId -> cluster.awaitText(nodeId, "ab"));
  }

  private void assertMajorityKeepsItsHistory() throws IOException {
    cluster.runFor(2000);
    for (int nodeId : MAJORITY) {
      assertThat(cluster.getMember(nodeId).failure).isNull();
      assertThat(cluster.getStorageStatus(nodeId)).isNotEqualTo(StorageStatus.LOST);
    }
    if (cluster.getMember(C).failure != null) {
      assertThat(cluster.getMember(C).failure).hasMessageContaining("empty this node's directory");
      TestFiles.deleteTree(cluster.getDirectory(C));
      cluster.startNode(C);
      cluster.waitUntilConfirmed(C);
    }
    cluster.writeText("c");
    cluster.runFor(100);
    for (int nodeId : VOTERS) {
      assertThat(cluster.getMember(nodeId).stateMachine.getText()).isEqualTo("abc");
    }
  }

  private void saveBackup(String name) throws IOException {
    for (int nodeId : VOTERS) {
      TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve(name + "-" + nodeId));
    }
  }

  private void restoreNode(int nodeId, String name, StartMode startMode) throws IOException {
    TestFiles.deleteTree(cluster.getDirectory(nodeId));
    TestFiles.copyTree(directory.resolve(name + "-" + nodeId), cluster.getDirectory(nodeId));
    cluster.startNode(nodeId, startMode);
  }

  private void restoreGroup() throws IOException {
    VOTERS.forEach(cluster::stopNode);
    cluster.runFor(RESTORE_DURATION_MILLIS);
    for (int nodeId : VOTERS) {
      restoreNode(nodeId, "first", StartMode.TRUSTED);
    }
    // Trusted candidates can depose each other, which fails a pending write.
    cluster.runFor(1000);
    VOTERS.forEach(cluster::waitUntilConfirmed);
  }

  private void restartGroup() {
    VOTERS.forEach(cluster::stopNode);
    VOTERS.forEach(cluster::startNode);
    VOTERS.forEach(cluster::waitUntilConfirmed);
    cluster.runFor(50);
  }

  private void restartGroupWithCopy(String name, StartMode startMode) throws IOException {
    VOTERS.forEach(cluster::stopNode);
    cluster.runFor(10);
    MAJORITY.forEach(cluster::startNode);
    restoreNode(C, name, startMode);
  }
}
