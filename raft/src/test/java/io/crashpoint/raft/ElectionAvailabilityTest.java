package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 2, 3);
    cluster.awaitResult(cluster.getNode(A).addLearner(C));
    cluster.awaitText(C, "a");

    cluster.awaitResult(cluster.getNode(A).removeLearner(C));
    cluster.runFor(500);

    assertThat(cluster.awaitResult(cluster.getNode(C).getStatus()).leaderId())
        .isEqualTo(RaftNode.NO_NODE);
  }

  /** A leader of release 0.2.0 appended this entry itself, also while the only voter was down. */
  @Test
  void trustedVotersFinishChangeToOneVoterThatLacksIt() throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 3);
    NodeStatus status = cluster.awaitResult(cluster.getNode(B).getStatus());
    List<Message> messages =
        cluster.findMessages(message -> message.senderId() == A && message.receiverId() == B);
    Message last = messages.get(messages.size() - 1);
    Configuration joint = new Configuration(NodeSet.of(C), NodeSet.of(A, B, C), NodeSet.EMPTY);
    LogEntry entry = new LogEntry.ConfigurationChange(status.lastIndex() + 1, status.term(), joint);
    Message.Body request =
        new Message.AppendRequest(
            status.lastIndex(), status.term(), List.of(entry), 0, 0, 0, false, NodeSet.EMPTY);
    cluster.stopNode(A);
    cluster.stopNode(C);
    cluster.deliverMessages(
        List.of(
            new Message(
                A,
                B,
                last.term(),
                last.senderStamp(),
                last.receiverStamp(),
                last.senderStatus(),
                1,
                request)));
    cluster.stopNode(B);
    cluster.runFor(10);

    assertThat(cluster.startNode(B, StartMode.TRUSTED).recoveredState.configuration())
        .isEqualTo(joint);
    cluster.startNode(C, StartMode.TRUSTED);

    cluster.runUntil(() -> cluster.findLeader() == C);
    cluster.writeText("b");
    cluster.awaitText(C, "ab");
  }
}
