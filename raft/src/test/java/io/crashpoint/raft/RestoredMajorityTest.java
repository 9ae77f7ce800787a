package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A majority that is restored from a backup forks the history of the remaining voter. */
class RestoredMajorityTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int LEARNER = 3;
  private static final List<Integer> MAJORITY = List.of(A, B);

  @TempDir Path directory;

  /** The branch that the backups lack may have used each small term. */
  @Test
  void untrustedCandidateWinsNoReusableTerm() throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 3)) {
      cluster.setMessageFilter(
          message -> message.senderId() == C || !(message.body() instanceof Message.VoteRequest));
      MAJORITY.forEach(cluster::stopNode);
      cluster.runFor(10);
      MAJORITY.forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));

      cluster.writeText("b");

      assertThat(cluster.getMember(C).wonTerms).isNotEmpty().allMatch(term -> term > 1 << 20);
    }
  }

  /**
   * The procedure of the manual: the newest backup is needed for a quorum, however late it starts.
   */
  @Test
  void bareTrustedMajorityKeepsNewestBackup() throws IOException {
    List<Integer> voters = List.of(A, B, C);
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 3)) {
      TestFiles.copyTree(cluster.getDirectory(A), directory.resolve("backup-" + A));
      cluster.stopNode(A);
      cluster.startNode(A);
      cluster.waitUntilConfirmed(A);
      cluster.writeText("b");
      cluster.awaitText(B, "ab");
      TestFiles.copyTree(cluster.getDirectory(B), directory.resolve("backup-" + B));
      voters.forEach(cluster::stopNode);
      cluster.runFor(10);
      TestFiles.deleteTree(cluster.getDirectory(C));
      cluster.startNode(C);
      for (int nodeId : MAJORITY) {
        TestFiles.replaceTree(directory.resolve("backup-" + nodeId), cluster.getDirectory(nodeId));
        cluster.startNode(nodeId, StartMode.TRUSTED);
        cluster.runFor(1000);
      }
      voters.forEach(cluster::waitUntilConfirmed);

      voters.forEach(cluster::stopNode);
      voters.forEach(cluster::startNode);

      voters.forEach(nodeId -> cluster.awaitText(nodeId, "ab"));
    }
  }

  @Test
  void untrustedCandidateWinsNoReusableTermAfterSecondRestore() throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 3)) {
      for (int nodeId : MAJORITY) {
        TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve("backup-" + nodeId));
      }
      cluster.setMessageFilter(
          message -> message.senderId() == C || !(message.body() instanceof Message.VoteRequest));
      for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
        long previousTerm = cluster.awaitResult(cluster.getNode(C).getStatus()).term();
        MAJORITY.forEach(cluster::stopNode);
        cluster.runFor(500);
        for (int nodeId : MAJORITY) {
          TestFiles.replaceTree(
              directory.resolve("backup-" + nodeId), cluster.getDirectory(nodeId));
          cluster.startNode(nodeId, StartMode.TRUSTED);
        }

        cluster.writeText("b");

        assertThat(cluster.awaitResult(cluster.getNode(C).getStatus()).term())
            .isGreaterThan(previousTerm + (1 << 20));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void newestRunningBackupWinsIfAllVotersAreTrusted(int voterCount) throws IOException {
    try (TestCluster cluster = restoreSuccessiveBackups(voterCount)) {
      int newestId = voterCount - 1;
      // The election timers of the older backups expire first.
      cluster.setMessageFilter(
          message ->
              message.senderId() != newestId || !(message.body() instanceof Message.VoteRequest));
      IntStream.range(0, voterCount)
          .forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));
      cluster.runFor(1000);
      cluster.setMessageFilter(message -> true);

      assertThat(cluster.awaitLeader()).isEqualTo(newestId);
      cluster.awaitText(A, "a" + "b".repeat(voterCount));
    }
  }

  @Test
  void newestRunningBackupWinsIfItsDiskIsSlow() throws IOException {
    try (TestCluster cluster = restoreSuccessiveBackups(3)) {
      TestCluster.Member newest = cluster.startNode(C, StartMode.TRUSTED);
      cluster.waitUntilConfirmed(C);
      newest.logDelayMillis = 500;
      cluster.runFor(50);
      MAJORITY.forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));

      assertThat(cluster.awaitLeader()).isEqualTo(C);
      newest.logDelayMillis = 0;
      cluster.awaitText(A, "abbb");
    }
  }

  @Test
  void newestRunningBackupWinsIfItIsDeposedBeforeItsFirstCommit() throws IOException {
    try (TestCluster cluster = restoreSuccessiveBackups(3)) {
      cluster.setMessageFilter(message -> !(message.body() instanceof Message.AppendRequest));
      TestCluster.Member newest = cluster.startNode(C, StartMode.TRUSTED);
      cluster.startNode(A, StartMode.TRUSTED);
      assertThat(cluster.awaitLeader()).isEqualTo(C);
      cluster.runFor(10);
      newest.logDelayMillis = 500;
      cluster.wallClockOffsetMillis = 10_000;
      cluster.startNode(B, StartMode.TRUSTED);
      cluster.runFor(1000);
      newest.logDelayMillis = 0;
      cluster.setMessageFilter(message -> true);

      cluster.awaitText(A, "abbb");
    }
  }

  @Test
  void newestRunningBackupWinsAfterRestartBeforeItsFirstCommit() throws IOException {
    try (TestCluster cluster = restoreSuccessiveBackups(3)) {
      cluster.setMessageFilter(message -> !(message.body() instanceof Message.AppendRequest));
      cluster.startNode(C, StartMode.TRUSTED);
      cluster.startNode(A, StartMode.TRUSTED);
      assertThat(cluster.awaitLeader()).isEqualTo(C);
      cluster.runFor(10);
      cluster.stopNode(C);
      cluster.runFor(10);
      TestCluster.Member newest = cluster.startNode(C);
      cluster.runFor(20);
      newest.logDelayMillis = 500;
      cluster.wallClockOffsetMillis = 10_000;
      cluster.startNode(B, StartMode.TRUSTED);
      cluster.runFor(1000);

      assertThat(MAJORITY).allMatch(nodeId -> cluster.getMember(nodeId).wonTerms.isEmpty());
      newest.logDelayMillis = 0;
      cluster.setMessageFilter(message -> true);
      cluster.awaitText(A, "abbb");
    }
  }

  @Test
  void newestRunningBackupWinsAgainstReplacedVoter() throws IOException {
    assertThat(restoreAfterReplacement(3, NodeSet.of(A, B, 3), 3)).containsOnly(3);
  }

  @Test
  void newestRunningBackupWinsIfItsNodeIsALearner() throws IOException {
    assertThat(restoreAfterReplacement(3, NodeSet.of(A, B, C), 3)).containsOnly(3);
  }

  @Test
  void newestRunningBackupWinsIfItsNodeIsALearnerOfAnOnlyVoter() throws IOException {
    assertThat(restoreAfterReplacement(1, NodeSet.of(A), B)).containsOnly(B);
  }

  @Test
  void newestRunningBackupWinsIfItsLearnerIsDeposed() throws IOException {
    try (TestCluster cluster = restoreVotersBehindLearner()) {
      cluster.setMessageFilter(message -> !(message.body() instanceof Message.AppendRequest));
      List.of(LEARNER, A, B).forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));
      assertThat(cluster.awaitLeader()).isEqualTo(LEARNER);
      cluster.wallClockOffsetMillis = 10_000;
      cluster.startNode(C, StartMode.TRUSTED);
      cluster.runFor(1000);
      cluster.setMessageFilter(message -> true);

      cluster.awaitText(A, "ab");
    }
  }

  /** Expected failure (restarted-learner-backup-is-discarded): the learner must lead. */
  @Test
  void newestRunningBackupWinsAfterRestartOfItsLearner() throws IOException {
    try (TestCluster cluster = restoreVotersBehindLearner()) {
      cluster.startNode(LEARNER, StartMode.TRUSTED);
      cluster.waitUntilConfirmed(LEARNER);
      cluster.stopNode(LEARNER);
      cluster.runFor(10);
      cluster.startNode(LEARNER);
      List.of(A, B, C).forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));

      assertThat(cluster.awaitLeader()).isNotEqualTo(LEARNER);
    }
  }

  @Test
  void newestRunningBackupWinsIfLearnerOfOnlyVoterIsDeposed() throws IOException {
    try (TestCluster cluster = restoreVotersBehindLearner(List.of(A))) {
      cluster.setMessageFilter(message -> !(message.body() instanceof Message.AppendRequest));
      List.of(LEARNER, A).forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));
      assertThat(cluster.awaitLeader()).isEqualTo(LEARNER);
      cluster.runFor(1000);
      cluster.setMessageFilter(message -> true);

      cluster.awaitText(A, "ab");
    }
  }

  /** Expected failure (learner-leader-makes-only-voter-lost): A must become confirmed. */
  @Test
  void onlyVoterServesAfterRestartBesideTrustedLearner() throws IOException {
    try (TestCluster cluster = restoreVotersBehindLearner(List.of(A))) {
      List.of(LEARNER, A).forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));
      cluster.waitUntilConfirmed(A);
      cluster.stopNode(A);
      cluster.runFor(10);
      cluster.startNode(A);
      cluster.runFor(3000);

      assertThat(cluster.getStorageStatus(A)).isEqualTo(StorageStatus.LOST);
    }
  }

  /** Expected failure (former-only-voter-as-learner-ignores-newest-backup): A must not lead. */
  @Test
  void formerOnlyVoterWaitsForNewestBackupThatListsItAsLearner() throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 1, 3)) {
      TestFiles.copyTree(cluster.getDirectory(A), directory.resolve("backup"));
      cluster.awaitResult(cluster.getNode(A).changeVoters(NodeSet.of(B, C)));
      cluster.runFor(1000);
      cluster.awaitResult(cluster.getNode(cluster.awaitLeader()).addLearner(A));
      cluster.runFor(100);
      List.of(A, B, C).forEach(cluster::stopNode);
      cluster.runFor(10);
      TestFiles.replaceTree(directory.resolve("backup"), cluster.getDirectory(A));
      List.of(B, A).forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));
      cluster.runFor(1000);

      assertThat(cluster.getMember(A).wonTerms).isNotEmpty();
    }
  }

  private TestCluster restoreVotersBehindLearner() throws IOException {
    return restoreVotersBehindLearner(List.of(A, B, C));
  }

  /** Returns stopped voters that lack the last write of their stopped learner. */
  private TestCluster restoreVotersBehindLearner(List<Integer> voters) throws IOException {
    TestCluster cluster =
        TestCluster.startServing(directory, TestCluster.SETTINGS, voters.size(), 4);
    for (int nodeId : voters) {
      TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve("backup-" + nodeId));
    }
    cluster.awaitResult(cluster.getNode(A).addLearner(LEARNER));
    cluster.writeText("b");
    cluster.awaitText(LEARNER, "ab");
    IntStream.rangeClosed(A, LEARNER).forEach(cluster::stopNode);
    cluster.runFor(10);
    for (int nodeId : voters) {
      TestFiles.replaceTree(directory.resolve("backup-" + nodeId), cluster.getDirectory(nodeId));
    }
    return cluster;
  }

  /** Expected failure (replaced-only-voter-ignores-newest-backup): B must lead, but A does. */
  @Test
  void newestRunningBackupWinsAgainstReplacedOnlyVoter() throws IOException {
    assertThat(restoreAfterReplacement(1, NodeSet.of(B, C), B)).containsOnly(A);
  }

  /** Expected failure (replaced-only-voter-ignores-newest-backup): neither A nor B may lead. */
  @Test
  void newestRunningBackupWinsAgainstReplacedMajority() throws IOException {
    assertThat(restoreAfterReplacement(2, NodeSet.of(C, 3), C)).isSubsetOf(MAJORITY);
  }

  /**
   * Restores the initial voters' old backups beside a new one, and returns each restore's leader.
   */
  private List<Integer> restoreAfterReplacement(int initialCount, NodeSet voters, int newestId)
      throws IOException {
    List<Integer> leaderIds = new ArrayList<>();
    try (TestCluster cluster =
        TestCluster.startServing(directory, TestCluster.SETTINGS, initialCount, 4)) {
      for (int nodeId = 0; nodeId < initialCount; nodeId++) {
        TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve("backup-" + nodeId));
      }
      RaftNode leader = cluster.getNode(A);
      cluster.awaitResult(
          voters.contains(newestId) ? leader.changeVoters(voters) : leader.addLearner(newestId));
      cluster.runFor(1000);
      TestFiles.copyTree(cluster.getDirectory(newestId), directory.resolve("backup-" + newestId));
      int[] restoredIds =
          IntStream.concat(IntStream.of(newestId), IntStream.range(0, initialCount)).toArray();
      IntStream.range(0, 4).forEach(cluster::stopNode);
      for (int restoreCount = 0; restoreCount < 10; restoreCount++) {
        cluster.runFor(10);
        for (int nodeId : restoredIds) {
          TestFiles.deleteTree(cluster.getDirectory(nodeId));
          TestFiles.copyTree(directory.resolve("backup-" + nodeId), cluster.getDirectory(nodeId));
          cluster.startNode(nodeId, StartMode.TRUSTED);
        }
        leaderIds.add(cluster.awaitLeader());
        cluster.runFor(1000);
        cluster.writeText("b");
        IntStream.of(restoredIds).forEach(cluster::stopNode);
      }
    }
    return leaderIds;
  }

  /** The three older backups are the larger quorum of four voters. */
  @Test
  void newestRunningBackupWinsAfterRestartBeforeElection() throws IOException {
    int newestId = 3;
    List<Integer> voters = List.of(newestId, A, B, C);
    try (TestCluster cluster = restoreSuccessiveBackups(voters.size())) {
      voters.forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));
      voters.forEach(cluster::waitUntilConfirmed);
      voters.forEach(cluster::stopNode);
      cluster.runFor(10);
      cluster.setMessageFilter(
          message ->
              message.senderId() != newestId || !(message.body() instanceof Message.VoteRequest));
      voters.forEach(cluster::startNode);
      cluster.runFor(1000);
      cluster.setMessageFilter(message -> true);

      assertThat(cluster.awaitLeader()).isEqualTo(newestId);
      cluster.awaitText(A, "abbbb");
    }
  }

  /** The older backups do not know the newest, and are a quorum of their own voters. */
  @ParameterizedTest
  @CsvSource({"1, 3, 0", "2, 3, 0", "3, 4, 0", "3, 5, 0", "1, 3, 185"})
  void newestRunningBackupWinsIfItsNodeWasAddedLater(
      int initialCount, int voterCount, int connectDelayMillis) throws IOException {
    try (TestCluster cluster =
        TestCluster.startServing(directory, TestCluster.SETTINGS, initialCount, voterCount)) {
      int newestId = voterCount - 1;
      for (int nodeId = 0; nodeId < initialCount; nodeId++) {
        TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve("backup-" + nodeId));
      }
      cluster.awaitResult(
          cluster.getNode(A).changeVoters(NodeSet.of(IntStream.range(0, voterCount).toArray())));
      cluster.writeText("b");
      cluster.awaitText(newestId, "ab");
      TestFiles.copyTree(cluster.getDirectory(newestId), directory.resolve("backup-" + newestId));
      IntStream.range(initialCount, newestId).forEach(cluster::stopNode);
      int[] restoredIds =
          IntStream.concat(IntStream.of(newestId), IntStream.range(0, initialCount)).toArray();

      // Each restore draws other election timeouts.
      for (int restoreCount = 0; restoreCount < 10; restoreCount++) {
        IntStream.of(restoredIds).forEach(cluster::stopNode);
        cluster.runFor(10);
        for (int nodeId : restoredIds) {
          TestFiles.deleteTree(cluster.getDirectory(nodeId));
          TestFiles.copyTree(directory.resolve("backup-" + nodeId), cluster.getDirectory(nodeId));
          cluster.startNode(nodeId, StartMode.TRUSTED);
        }
        if (connectDelayMillis > 0) {
          cluster.setIsolated(newestId, true);
          cluster.runFor(connectDelayMillis);
          cluster.setIsolated(newestId, false);
        }

        assertThat(cluster.awaitLeader()).isEqualTo(newestId);
        cluster.awaitText(A, "ab");
      }
    }
  }

  @Test
  void separatelyTrustedBackupsServeAfterNormalStart() throws IOException {
    List<Integer> voters = List.of(A, B, C);
    try (TestCluster cluster = restoreSuccessiveBackups(voters.size())) {
      for (int nodeId : voters) {
        cluster.startNode(nodeId, StartMode.TRUSTED);
        cluster.waitUntilConfirmed(nodeId);
        cluster.stopNode(nodeId);
        cluster.runFor(10);
      }

      voters.forEach(cluster::startNode);

      voters.forEach(nodeId -> cluster.awaitText(nodeId, "abbb"));
    }
  }

  /** Returns stopped voters. Each backup has one more write and later stamps than the previous. */
  private TestCluster restoreSuccessiveBackups(int voterCount) throws IOException {
    TestCluster cluster =
        TestCluster.startServing(directory, TestCluster.SETTINGS, voterCount, voterCount);
    for (int nodeId = 0; nodeId < voterCount; nodeId++) {
      cluster.writeText("b");
      cluster.awaitText(nodeId, "a" + "b".repeat(nodeId + 1));
      cluster.stopNode(nodeId);
      TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve("backup-" + nodeId));
      cluster.startNode(nodeId);
      cluster.waitUntilConfirmed(nodeId);
      cluster.runFor(50);
    }
    IntStream.range(0, voterCount).forEach(cluster::stopNode);
    cluster.runFor(10);
    for (int nodeId = 0; nodeId < voterCount; nodeId++) {
      TestFiles.replaceTree(directory.resolve("backup-" + nodeId), cluster.getDirectory(nodeId));
    }
    return cluster;
  }

  /** With an election after the backup, the next term of the backup is in use on both branches. */
  @ParameterizedTest
  @CsvSource({"true,false,1", "true,true,1", "true,true,30", "false,true,1", "false,true,30"})
  void intactVoterStopsUntilItIsEmptied(boolean compacted, boolean reelected, int writeCount)
      throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 3)) {
      for (int nodeId : MAJORITY) {
        TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve("backup-" + nodeId));
      }
      if (reelected) {
        cluster.awaitResult(cluster.getNode(A).transferLeadership(B));
      }
      cluster.writeText("b".repeat(20));
      cluster.awaitText(C, "a" + "b".repeat(20));
      if (compacted) {
        cluster.awaitResult(cluster.getNode(C).takeSnapshot());
      }
      cluster.setIsolated(C, true);
      MAJORITY.forEach(cluster::stopNode);
      cluster.runFor(10);
      for (int nodeId : MAJORITY) {
        TestFiles.replaceTree(directory.resolve("backup-" + nodeId), cluster.getDirectory(nodeId));
        cluster.startNode(nodeId, StartMode.TRUSTED);
      }
      cluster.writeText("c".repeat(writeCount));

      cluster.setIsolated(C, false);
      cluster.runFor(1000);

      assertThat(cluster.getMember(C).failure).hasMessageContaining("empty this node's directory");
      TestFiles.deleteTree(cluster.getDirectory(C));
      cluster.startNode(C);
      cluster.awaitText(C, "a" + "c".repeat(writeCount));
    }
  }
}
