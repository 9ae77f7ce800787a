package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that happens later contradicts a completed future or a callback. */
class RequestOutcomeTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 4);
  }

  @Test
  void callerMayReuseCommandArray() {
    cluster.setIsolated(C, true);
    byte[] command = {'b'};
    CompletableFuture<byte[]> write = cluster.getNode(A).proposeCommand(command);
    command[0] = 'x';
    cluster.awaitResult(write);
    command[0] = 'y';

    cluster.setIsolated(C, false);

    cluster.awaitText(C, "ab");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deposedLeaderDoesNotConfirmItsConfiguration(boolean votersRequested) {
    cluster.setIsolated(A, true);
    cluster.getNode(B).startElection();
    cluster.awaitResult(
        cluster.getNode(cluster.awaitLeader()).changeVoters(NodeSet.of(A, B, C, D)));
    assertThat(cluster.getMember(A).role).isEqualTo(Role.LEADER);

    CompletableFuture<Configuration> change =
        votersRequested
            ? cluster.getNode(A).changeVoters(NodeSet.of(A, B, C))
            : cluster.getNode(A).removeLearner(D);

    assertThat(cluster.awaitFailure(change)).isEqualTo(RaftException.Reason.OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeThatNeedsDeadVotersOrLearnerIsAbandoned(boolean promoted) {
    int nodeE = 4;
    cluster.startNode(nodeE);
    cluster.awaitResult(cluster.getNode(A).addLearner(D));
    if (promoted) {
      cluster.awaitResult(cluster.getNode(A).changeVoters(NodeSet.of(A, B, C, D, nodeE)));
    }
    cluster.runFor(100);
    cluster.stopNode(D);
    cluster.stopNode(nodeE);
    cluster.runFor(500);
    NodeSet voters = promoted ? NodeSet.of(A, D, nodeE) : NodeSet.of(A, B, D);

    assertThat(cluster.awaitFailure(cluster.getNode(A).changeVoters(voters)))
        .isEqualTo(RaftException.Reason.ABANDONED);

    cluster.writeText("b");
  }

  @Test
  void leaderConfirmsUnchangedVoters() {
    NodeSet voters = NodeSet.of(A, B, C);

    assertThat(cluster.awaitResult(cluster.getNode(A).changeVoters(voters)))
        .isEqualTo(Configuration.ofVoters(voters));
  }

  @Test
  void transferWithOrderInFlightHasUnknownOutcome() {
    cluster.setMessageFilter(message -> !(message.body() instanceof Message.TimeoutNow));

    assertThat(cluster.awaitFailure(cluster.getNode(A).transferLeadership(B)))
        .isEqualTo(RaftException.Reason.OUTCOME_UNKNOWN);

    cluster.deliverMessages(
        cluster.findMessages(message -> message.body() instanceof Message.TimeoutNow));
    cluster.runUntil(() -> cluster.findLeader() == B);
  }

  @Test
  void snapshotOfSourceThatLowersTheLimitIsReadable() {
    cluster.writeText("bcdefghij");
    AtomicInteger readCount = new AtomicInteger();
    cluster.getMember(A).stateMachine.sourceDecorator =
        source ->
            buffer -> source.readBytes(readCount.getAndIncrement() == 0 ? buffer.limit(1) : buffer);

    cluster.awaitResult(cluster.getNode(A).takeSnapshot());
    cluster.stopNode(A);

    assertThat(cluster.startNode(A).stateMachine.getText()).isEqualTo("abcdefghij");
  }

  @Test
  void sourceThatNeverAdvancesStopsTheNode() {
    TestCluster.Member member = cluster.getMember(A);
    member.stateMachine.sourceDecorator = source -> buffer -> 0;

    cluster.awaitFailure(member.node.takeSnapshot());
    cluster.stopNode(A);

    assertThat(member.failure).hasMessageContaining("must split a record");
  }

  @Test
  void requestThatRacesWithShutdownIsUnavailable() {
    TestCluster.Member member = cluster.getMember(A);
    member.submissionAction =
        () -> {
          member.submissionAction = () -> {};
          cluster.stopNode(A);
          throw new RejectedExecutionException();
        };

    assertThat(cluster.awaitFailure(member.node.getStatus()))
        .isEqualTo(RaftException.Reason.UNAVAILABLE);
  }

  @Test
  void nodeHasStoppedWhenItReportsFailure() throws IOException {
    TestCluster.Member member = cluster.getMember(B);
    CompletableFuture<Boolean> stoppedInCallback = new CompletableFuture<>();
    member.callbackAction = () -> stoppedInCallback.complete(member.node.stopNode().isDone());
    TestFiles.deleteTree(cluster.getDirectory(B).resolve("snapshot"));

    cluster.awaitFailure(member.node.takeSnapshot());

    assertThat(cluster.awaitResult(stoppedInCallback)).isTrue();
  }
}
