package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterTest {
  private static final byte[] COMMAND = {'x'};

  @TempDir Path directory;
  private TestCluster cluster;
  private int leaderId;
  private int followerId;
  private int otherFollowerId;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory, TestCluster.SETTINGS, 3, 4);
    cluster.writeText("abc");
    leaderId = cluster.awaitLeader();
    followerId = (leaderId + 1) % 3;
    otherFollowerId = (leaderId + 2) % 3;
    cluster.runFor(50);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsCommandsAcrossRestartOfAllNodes() {
    cluster.awaitResult(cluster.getNode(followerId).takeSnapshot());
    cluster.writeText("defghijk");
    IntStream.range(0, 3).forEach(cluster::stopNode);
    IntStream.range(0, 3).forEach(cluster::startNode);

    byte[] result =
        cluster.awaitResult(cluster.getNode(cluster.awaitLeader()).executeQuery(COMMAND));

    assertThat(result).asString(StandardCharsets.UTF_8).isEqualTo("abcdefghijk");
    assertThat(cluster.getMember(followerId).recoveredState.snapshot().index()).isEqualTo(4);
  }

  @Test
  void followerRefusesRequestsAndNamesLeader() {
    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.getNode(followerId).proposeCommand(COMMAND)))
        .cause()
        .isInstanceOfSatisfying(
            RaftException.class, failure -> assertThat(failure.getLeaderId()).isEqualTo(leaderId));
  }

  @Test
  void isolatedLeaderAnswersNothingAndLosesItsSuffix() {
    cluster.setIsolated(leaderId, true);
    RaftNode oldLeader = cluster.getNode(leaderId);
    CompletableFuture<byte[]> read = oldLeader.executeQuery(COMMAND);
    List<CompletableFuture<byte[]>> writes =
        IntStream.range(0, 20).mapToObj(count -> oldLeader.proposeCommand(COMMAND)).toList();
    cluster.writeText("de");

    assertThat(cluster.awaitFailure(read)).isEqualTo(RaftException.Reason.NOT_LEADER);
    assertThat(cluster.awaitFailure(writes.get(0))).isEqualTo(RaftException.Reason.OUTCOME_UNKNOWN);
    cluster.setIsolated(leaderId, false);
    cluster.awaitText(leaderId, "abcde");
    cluster.runFor(50);
    cluster.stopNode(leaderId);
    assertThat(cluster.startNode(leaderId).recoveredState.entries()).hasSize(7);
  }

  @Test
  void retainedVoterInstallsSnapshotWithNewVoters() {
    NodeSet newVoters = NodeSet.of(leaderId, followerId, 3);
    cluster.setIsolated(followerId, true);
    cluster.writeText("defghijklmnopq");
    cluster.awaitResult(cluster.getNode(leaderId).changeVoters(newVoters));
    cluster.awaitResult(cluster.getNode(leaderId).takeSnapshot());
    cluster.setIsolated(followerId, false);
    cluster.awaitText(followerId, "abcdefghijklmnopq");
    assertThat(cluster.getMember(followerId).installCount).isOne();

    cluster.stopNode(followerId);
    TestCluster.Member restarted = cluster.startNode(followerId);

    assertThat(restarted.stateMachine.getText()).isEqualTo("abcdefghijklmnopq");
    assertThat(restarted.recoveredState.configuration())
        .isEqualTo(Configuration.ofVoters(newVoters));
  }

  @Test
  void installDeletesOlderSnapshots() {
    for (int count = 1; count <= 3; count++) {
      cluster.stopNode(followerId);
      cluster.writeText("x".repeat(14));
      cluster.runFor(2000);
      cluster.awaitResult(cluster.getNode(leaderId).takeSnapshot());
      TestCluster.Member follower = cluster.startNode(followerId);
      cluster.runUntil(() -> follower.installCount == 1);
      cluster.runFor(50);

      assertThat(cluster.getDirectory(followerId).resolve("snapshot").toFile().list())
          .as("snapshot files after %d installs", count)
          .hasSize(1);
    }
  }

  @Test
  void removedLeaderHandsOver() {
    NodeSet voters = NodeSet.of(0, 1, 2, 3).withoutAll(NodeSet.of(leaderId));
    cluster.awaitResult(cluster.getNode(leaderId).changeVoters(voters));
    cluster.runFor(TestCluster.SETTINGS.electionTimeoutMillis() / 2);

    assertThat(voters.toArray()).contains(cluster.findLeader());
    cluster.writeText("d");
  }

  @Test
  void voterChangeIsAbandonedWhenNewVoterIsDown() {
    cluster.stopNode(3);
    RaftNode leader = cluster.getNode(leaderId);
    CompletableFuture<Configuration> change = leader.changeVoters(NodeSet.of(0, 1, 2, 3));

    assertThat(cluster.awaitFailure(leader.addLearner(4))).isEqualTo(RaftException.Reason.REJECTED);
    assertThat(cluster.awaitFailure(change)).isEqualTo(RaftException.Reason.ABANDONED);
    assertThat(cluster.awaitResult(leader.getStatus()).configuration())
        .isEqualTo(Configuration.ofVoters(NodeSet.of(0, 1, 2)));
  }

  @Test
  void newVoterIsNotPromotedBeforeItHasCaughtUp() {
    RaftNode leader = cluster.getNode(leaderId);
    Configuration original = cluster.awaitResult(leader.addLearner(3));
    cluster.waitUntilConfirmed(3);
    cluster.runFor(50);
    cluster.setIsolated(3, true);
    cluster.setIsolated(otherFollowerId, true);
    cluster.writeText("d");

    CompletableFuture<Configuration> change = leader.changeVoters(NodeSet.of(0, 1, 2, 3));
    cluster.runFor(20);

    assertThat(cluster.awaitResult(leader.getStatus()).configuration()).isEqualTo(original);
    cluster.writeText("e");
    assertThat(cluster.awaitFailure(change)).isEqualTo(RaftException.Reason.ABANDONED);
  }

  @Test
  void voterRemovalKeepsLearners() {
    RaftNode leader = cluster.getNode(leaderId);
    cluster.startNode(4);
    cluster.awaitResult(leader.changeVoters(NodeSet.of(0, 1, 2, 4)));
    NodeSet voters = NodeSet.of(0, 1, 2);
    cluster.awaitResult(leader.addLearner(3));

    assertThat(cluster.awaitResult(leader.changeVoters(voters)))
        .isEqualTo(new Configuration(voters, NodeSet.EMPTY, NodeSet.of(3)));
    cluster.writeText("d");
    cluster.awaitText(3, "abcd");
  }

  @Test
  void learnerReceivesCommandsAndCountsInNoQuorum() {
    RaftNode leader = cluster.getNode(leaderId);
    assertThat(cluster.awaitFailure(leader.addLearner(followerId)))
        .isEqualTo(RaftException.Reason.REJECTED);
    cluster.awaitResult(leader.addLearner(3));
    cluster.awaitText(3, "abc");
    cluster.stopNode(followerId);
    cluster.stopNode(otherFollowerId);

    assertThat(cluster.awaitFailure(leader.proposeCommand(COMMAND)))
        .isEqualTo(RaftException.Reason.OUTCOME_UNKNOWN);
  }

  @Test
  void transfersLeadershipOrAbandonsTransfer() {
    cluster.stopNode(otherFollowerId);
    cluster.writeText("d");
    RaftNode leader = cluster.getNode(leaderId);
    assertThat(cluster.awaitFailure(leader.transferLeadership(otherFollowerId)))
        .isEqualTo(RaftException.Reason.ABANDONED);

    cluster.awaitResult(leader.transferLeadership(followerId));

    assertThat(cluster.awaitLeader()).isEqualTo(followerId);
  }

  @Test
  void idleLeaderAcceptsLargestCommand() {
    CompletableFuture<byte[]> result =
        cluster.getNode(leaderId).proposeCommand(new byte[LogEntry.MAX_COMMAND_BYTES]);
    cluster.runUntil(result::isDone);

    assertThat(result).isCompleted();
  }

  @Test
  void rejectsOversizedCommand() {
    byte[] command = new byte[LogEntry.MAX_COMMAND_BYTES + 1];

    assertThat(cluster.awaitFailure(cluster.getNode(leaderId).proposeCommand(command)))
        .isEqualTo(RaftException.Reason.REJECTED);
  }

  @Test
  void stoppingFailsPendingAndLaterRequests() {
    RaftNode leader = cluster.getNode(leaderId);
    CompletableFuture<byte[]> pending = leader.proposeCommand(COMMAND);
    cluster.awaitResult(leader.getStatus());
    cluster.stopNode(leaderId);

    assertThat(cluster.awaitFailure(pending)).isEqualTo(RaftException.Reason.OUTCOME_UNKNOWN);
    assertThat(cluster.awaitFailure(leader.proposeCommand(COMMAND)))
        .isEqualTo(RaftException.Reason.UNAVAILABLE);
  }

  @Test
  void nodeWithEmptyDiskAbstainsUntilItHasCaughtUp() throws IOException {
    cluster.setIsolated(otherFollowerId, true);
    cluster.writeText("d");
    cluster.stopNode(leaderId);
    cluster.stopNode(followerId);
    TestFiles.deleteTree(cluster.getDirectory(followerId));
    TestCluster.Member replaced = cluster.startNode(followerId);
    cluster.setIsolated(otherFollowerId, false);

    cluster.runFor(2000);
    assertThat(cluster.findLeader())
        .as("a leader without the saved entry")
        .isEqualTo(RaftNode.NO_NODE);

    cluster.startNode(leaderId);
    cluster.runUntil(() -> replaced.catchUpCount == 1);
    cluster.stopNode(leaderId);
    cluster.writeText("e");
    cluster.awaitText(followerId, "abcde");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithOldDiskAbstainsUntilItHasCaughtUp(boolean restartedSinceBackup) throws IOException {
    Path backup = directory.resolve("backup");
    TestFiles.copyTree(cluster.getDirectory(followerId), backup);
    if (restartedSinceBackup) {
      cluster.stopNode(followerId);
      cluster.startNode(followerId);
      cluster.runFor(500);
    }
    cluster.writeText("d");
    cluster.runFor(50);
    cluster.stopNode(followerId);
    TestFiles.replaceTree(backup, cluster.getDirectory(followerId));

    TestCluster.Member restored = cluster.startNode(followerId);
    cluster.runUntil(() -> restored.catchUpCount > 0);

    cluster.awaitText(followerId, "abcd");
  }

  @Test
  void followerExposesOldDiskOfAnotherFollower() throws IOException {
    Path backup = directory.resolve("backup");
    TestFiles.copyTree(cluster.getDirectory(followerId), backup);
    cluster.stopNode(followerId);
    cluster.startNode(followerId);
    cluster.runFor(50);
    cluster.setIsolated(otherFollowerId, true);
    cluster.writeText("d");
    cluster.stopNode(leaderId);
    cluster.stopNode(followerId);
    TestFiles.replaceTree(backup, cluster.getDirectory(followerId));
    cluster.startNode(followerId);
    cluster.setIsolated(otherFollowerId, false);

    cluster.runFor(2000);

    assertThat(cluster.findLeader())
        .as("a leader without the saved entry")
        .isEqualTo(RaftNode.NO_NODE);
  }

  @Test
  void ordinaryRestartIsNotTakenForLostDisk() {
    cluster.stopNode(followerId);
    TestCluster.Member restarted = cluster.startNode(followerId);
    cluster.runFor(50);
    cluster.stopNode(otherFollowerId);
    cluster.writeText("d");

    assertThat(restarted.catchUpCount).isZero();
  }
}
