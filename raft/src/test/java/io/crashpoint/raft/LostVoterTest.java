package io.crashpoint.raft;

import static io.crashpoint.raft.TestCluster.isWithin;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost voters that are intact, echoes of earlier disks, and rollbacks of several voters. */
class LostVoterTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;
  private static final int E = 4;
  private static final long MANY_ELECTIONS_MILLIS = 3000;

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void intactLostVoterBlocksCandidateThatLacksCommittedEntry() throws IOException {
    startCluster(3);
    copyDisk(B);
    cluster.setIsolated(C, true);
    cluster.writeText("b");
    stopNodes(A, B, C);
    restoreDisk(B);
    cluster.setIsolated(C, false);
    // A's own campaigns are dropped, so only B or C could win.
    cluster.setMessageFilter(
        message -> message.senderId() != A || message.body() instanceof Message.VoteResponse);
    cluster.startLostNode(A);
    startNodes(B, C);

    cluster.runFor(MANY_ELECTIONS_MILLIS);

    assertThat(cluster.findLeader()).isEqualTo(RaftNode.NO_NODE);
    cluster.setMessageFilter(message -> true);
    cluster.writeText("c");
    cluster.awaitText(C, "abc");
    cluster.waitUntilConfirmed(A);
  }

  @Test
  void twoRolledBackVotersOfFiveElectNoLeaderThatLacksCommittedEntry() throws IOException {
    startCluster(5);
    copyDisk(B);
    copyDisk(C);
    cluster.setMessageFilter(isWithin(A, B, C));
    cluster.writeText("b");
    stopNodes(A, B, C);
    restoreDisk(B);
    restoreDisk(C);
    startNodes(B, C);
    cluster.setMessageFilter(message -> true);

    cluster.runFor(MANY_ELECTIONS_MILLIS);

    assertThat(cluster.findLeader()).isEqualTo(RaftNode.NO_NODE);
    cluster.startNode(A);
    cluster.awaitText(E, "ab");
  }

  @Test
  void restartOfFiveRecoversWithTwoEmptyDisks() throws IOException {
    startCluster(5);
    cluster.setMessageFilter(isWithin(A, B, C));
    cluster.writeText("b");
    stopNodes(A, B, C, D, E);
    TestFiles.deleteTree(cluster.getDirectory(A));
    TestFiles.deleteTree(cluster.getDirectory(B));
    cluster.setMessageFilter(message -> true);

    startNodes(A, B, C, D, E);

    cluster.writeText("c");
    cluster.awaitText(A, "abc");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void echoOfEarlierDiskDoesNotMakeConfirmedNodeLost(boolean empty) throws IOException {
    startCluster(5);
    copyDisk(B);
    cluster.setMessageFilter(isWithin(B, C).or(isWithin(A, D, E)));
    for (int restartCount = 0; restartCount < 20; restartCount++) {
      cluster.stopNode(B);
      cluster.startNode(B);
      cluster.runFor(10);
    }
    stopNodes(B, C);
    restoreDisk(B);
    if (empty) {
      TestFiles.deleteTree(cluster.getDirectory(B));
    }
    cluster.runFor(10);
    cluster.setMessageFilter(message -> true);
    cluster.startNode(B);
    cluster.waitUntilConfirmed(B);
    int catchUpCount = cluster.getMember(B).catchUpCount;

    cluster.startNode(C);
    cluster.runFor(500);

    assertThat(cluster.getStorageStatus(B)).isEqualTo(StorageStatus.CONFIRMED);
    assertThat(cluster.getMember(B).catchUpCount).isEqualTo(catchUpCount);
  }

  @Test
  void lostStatusSurvivesFailedRecovery() throws IOException {
    startCluster(1);
    cluster.stopNode(A);
    Path segment = cluster.getDirectory(A).resolve("log/0000000000000000001.log");
    TestFiles.flipBit(segment, 0);
    assertThat(cluster.startLostNode(A).failure).isNotNull();
    TestFiles.flipBit(segment, 0);

    cluster.startNode(A);

    assertThat(cluster.getStorageStatus(A)).isEqualTo(StorageStatus.LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportedConfirmationSurvivesCrash(boolean reportedByCallback) throws IOException {
    startCluster(3);
    cluster.stopNode(B);
    TestCluster.Member member = cluster.startLostNode(B);
    member.logDelayMillis = 2;
    if (reportedByCallback) {
      CompletableFuture<Void> confirmation = new CompletableFuture<>();
      member.callbackAction = () -> confirmation.complete(null);
      cluster.awaitResult(confirmation);
    } else {
      cluster.waitUntilConfirmed(B);
    }

    cluster.stopNode(B);

    assertThat(cluster.startNode(B).recoveredState.catchingUp()).isFalse();
  }

  private void startCluster(int voterCount) throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, voterCount, voterCount);
  }

  private void startNodes(int... nodeIds) {
    Arrays.stream(nodeIds).forEach(cluster::startNode);
  }

  private void stopNodes(int... nodeIds) {
    Arrays.stream(nodeIds).forEach(cluster::stopNode);
  }

  private void copyDisk(int nodeId) throws IOException {
    TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve("copy-" + nodeId));
  }

  private void restoreDisk(int nodeId) throws IOException {
    TestFiles.replaceTree(directory.resolve("copy-" + nodeId), cluster.getDirectory(nodeId));
  }
}
