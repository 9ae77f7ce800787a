package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections that must succeed although one voter obstructs them. */
class ElectionAvailabilityTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void voterThatCannotReceiveRaisesItsTermOnceWithoutPreVote() throws IOException {
    RaftSettings settings = new RaftSettings(200, 7, 0, 0, 4, 2, 10, 100, 1000, false);
    cluster = TestCluster.startServing(directory, settings, 3, 3);
    long term = cluster.awaitResult(cluster.getNode(C).getStatus()).term();
    cluster.setMessageFilter(message -> message.receiverId() != C);

    cluster.runFor(3000);

    assertThat(cluster.awaitResult(cluster.getNode(C).getStatus()).term()).isEqualTo(term + 1);
    cluster.writeText("b");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void voteOfSlowDiskElectsLeaderAfterTheTimeout(int voterCount) throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, voterCount, voterCount);
    cluster.stopNode(A);
    cluster.setIsolated(4, true);
    cluster.getMember(C).logDelayMillis = 100;
    long term = cluster.awaitResult(cluster.getNode(B).getStatus()).term();

    cluster.getNode(B).startElection();

    cluster.writeText("b");
    assertThat(cluster.awaitResult(cluster.getNode(B).getStatus()).term()).isEqualTo(term + 1);
  }

  @Test
  void removedNodeForgetsItsLeader() throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 1, 3);
    cluster.awaitResult(cluster.getNode(A).addLearner(C));
    cluster.awaitText(C, "a");

    cluster.awaitResult(cluster.getNode(A).removeLearner(C));
    cluster.runFor(500);

    assertThat(cluster.awaitResult(cluster.getNode(C).getStatus()).leaderId())
        .isEqualTo(RaftNode.NO_NODE);
  }
}
