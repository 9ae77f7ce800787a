package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocks each resource on the leader, and slows it on all nodes. */
class StalledLeaderTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final RaftSettings SETTINGS =
      new RaftSettings(1000, 1 << 20, 0, 0, 256, 2, 10, 100, 1000, true);

  enum Resource {
    LOG(1000, (member, delayMillis) -> member.logDelayMillis = delayMillis),
    SNAPSHOT(6000, (member, delayMillis) -> member.snapshotDelayMillis = delayMillis),
    STATE_MACHINE(1000, (member, delayMillis) -> member.applyDelayMillis = delayMillis);

    final long firstTimeoutMillis;

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    final ObjLongConsumer<TestCluster.Member> delaySetter;

    Resource(long firstTimeoutMillis, ObjLongConsumer<TestCluster.Member> delaySetter) {
      this.firstTimeoutMillis = firstTimeoutMillis;
      this.delaySetter = delaySetter;
    }
  }

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestCluster.startServing(directory, SETTINGS, 3, 3);
  }

  @AfterEach
  void stopCluster() {
    for (Resource resource : Resource.values()) {
      setDelayOnAllNodes(resource, 0);
    }
    for (int second = 0; second < 60; second++) {
      cluster.runFor(1000);
    }
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(Resource.class)
  void successorServesBackupThatBlockedLeaderCannot(Resource resource) throws IOException {
    resource.delaySetter.accept(cluster.getMember(0), resource.firstTimeoutMillis + 4000);
    CompletableFuture<InputStream> blockedBackup = cluster.getNode(0).openBackup();

    cluster.runFor(resource.firstTimeoutMillis - 100);
    assertThat(cluster.findLeader()).isZero();
    cluster.runFor(300);

    assertThat(cluster.findLeader()).isIn(1, 2);
    assertThat(blockedBackup).isCompletedExceptionally();
    cluster.writeText("b");
    cluster.awaitResult(cluster.getNode(cluster.findLeader()).openBackup()).close();
    assertThat(countWonTerms()).isEqualTo(2);
  }

  /** Each step takes 1.5 first timeouts, so each node needs at most one transfer. */
  @ParameterizedTest
  @EnumSource(Resource.class)
  void resourceThatIsSlowOnAllNodesMovesLeadershipOncePerNode(Resource resource)
      throws IOException {
    setDelayOnAllNodes(resource, resource.firstTimeoutMillis * 3 / 2);

    int backupCount = 0;
    for (int attempt = 0; attempt < 10; attempt++) {
      CompletableFuture<InputStream> backup = cluster.getNode(cluster.awaitLeader()).openBackup();
      for (int second = 0; second < 200 && !backup.isDone(); second++) {
        cluster.runFor(1000);
      }
      assertThat(backup).isDone();
      if (!backup.isCompletedExceptionally()) {
        backup.join().close();
        backupCount++;
      }
      cluster.runFor(15_000);
    }

    assertThat(backupCount).isGreaterThanOrEqualTo(10 - NODE_IDS.size());
    assertThat(countWonTerms()).isBetween(2, 1 + NODE_IDS.size());
  }

  /** The longer timeout of the snapshot executor is harmless only while that delays no commit. */
  @Test
  void leaderCommitsUntilItsBlockedSnapshotTimesOut() {
    cluster.getMember(0).snapshotDelayMillis = 10_000;
    var unused = cluster.getNode(0).takeSnapshot();

    for (int count = 0; count < Resource.SNAPSHOT.firstTimeoutMillis / 100 - 1; count++) {
      var write = cluster.getNode(0).proposeCommand(new byte[] {'b'});
      cluster.runFor(100);
      assertThat(write).isCompleted();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void blockedLeaderTransfersToTheOnlyReachableVoter(int successorId) {
    cluster.setIsolated(3 - successorId, true);
    cluster.getMember(0).applyDelayMillis = 20_000;
    var unused = cluster.getNode(0).proposeCommand(new byte[] {'b'});

    for (int second = 0; second < 10 && cluster.findLeader() == 0; second++) {
      cluster.runFor(1100);
    }

    assertThat(cluster.getMember(successorId).wonTerms).isNotEmpty();
  }

  @Test
  void onlyVoterKeepsLeadingThroughAStall() throws IOException {
    try (TestCluster single =
        TestCluster.startServing(directory.resolve("single"), SETTINGS, 1, 1)) {
      single.getMember(0).applyDelayMillis = 3000;
      var write = single.getNode(0).proposeCommand(new byte[] {'b'});
      single.runFor(2000);
      single.getMember(0).applyDelayMillis = 0;
      single.runFor(2000);

      assertThat(write).isCompleted();
      assertThat(single.getMember(0).wonTerms).hasSize(1);
    }
  }

  @Test
  void slowSnapshotCausesNoElection() throws IOException {
    setDelayOnAllNodes(Resource.SNAPSHOT, 2000);

    cluster.awaitResult(cluster.getNode(0).openBackup()).close();

    assertThat(countWonTerms()).isOne();
  }

  @Test
  void emptiedNodeCatchesUpWhileEveryStateMachineStallsRepeatedly() throws IOException {
    cluster.writeText("a".repeat(40));
    cluster.runFor(50);
    for (int nodeId : NODE_IDS) {
      cluster.awaitResult(cluster.getNode(nodeId).takeSnapshot());
    }
    cluster.stopNode(2);
    TestFiles.deleteTree(cluster.getDirectory(2));
    cluster.startNode(2).snapshotDelayMillis = 600;
    cluster.getMember(0).applyDelayMillis = 1500;
    cluster.getMember(1).applyDelayMillis = 1500;

    for (int round = 0; round < 10; round++) {
      var unused = cluster.getNode(cluster.awaitLeader()).proposeCommand(new byte[] {'b'});
      cluster.runFor(1600);
    }

    assertThat(cluster.getMember(2).installCount).isOne();
    assertThat(cluster.getStorageStatus(2)).isEqualTo(StorageStatus.CONFIRMED);
    assertThat(countWonTerms()).isLessThanOrEqualTo(3);
  }

  @Test
  void reportedStallDoublesTimeoutUntilNodeHasLedWithoutStall() {
    assertThat(isTransferredAfterReport(999)).isFalse();
    assertThat(isTransferredAfterReport(1000)).isTrue();
    assertThat(isTransferredAfterReport(1999)).isFalse();
    assertThat(isTransferredAfterReport(2000)).isTrue();
    assertThat(isTransferredAfterReport(1000)).isFalse();

    for (int second = 0; second < 100; second++) {
      cluster.runFor(1000);
    }

    assertThat(isTransferredAfterReport(1000)).isTrue();
  }

  @Test
  void transferThatOrderedNoElectionIsRepeatedWithSameTimeout() {
    cluster.setMessageFilter(
        message ->
            !(message.body() instanceof Message.AppendAccepted accepted)
                || accepted.matchIndex() <= 2);
    var unused = cluster.getNode(0).proposeCommand(new byte[] {'b'});
    cluster.getNode(0).reportStall(1000);
    cluster.runFor(130);
    cluster.setMessageFilter(message -> true);

    assertThat(isTransferredAfterReport(1000)).isFalse();
    cluster.runFor(1000);
    assertThat(isTransferredAfterReport(1000)).isTrue();
    assertThat(countWonTerms()).isEqualTo(2);
  }

  /** Makes node 0 the leader, and reports the stall to it. */
  private boolean isTransferredAfterReport(long stalledMillis) {
    if (cluster.findLeader() != 0) {
      cluster.awaitResult(cluster.getNode(cluster.findLeader()).transferLeadership(0));
      cluster.runFor(50);
    }
    cluster.getNode(0).reportStall(stalledMillis);
    cluster.runFor(50);
    return cluster.findLeader() != 0;
  }

  private void setDelayOnAllNodes(Resource resource, long delayMillis) {
    NODE_IDS.forEach(nodeId -> resource.delaySetter.accept(cluster.getMember(nodeId), delayMillis));
  }

  private int countWonTerms() {
    return NODE_IDS.stream().mapToInt(nodeId -> cluster.getMember(nodeId).wonTerms.size()).sum();
  }
}
