package io.crashpoint.raft;

import static io.crashpoint.raft.TestCluster.isWithin;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.admin.NodeDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollbacks that no storage stamp reveals, and the availability that their handling leaves. */
class RollbackTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;
  private static final int E = 4;
  private static final byte[] COMMAND = {'x'};
  private static final long MANY_ELECTIONS_MILLIS = 3000;

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void rolledBackVoterElectsNoLeaderThatLacksCommittedEntry() throws IOException {
    startCluster(3);
    copyDisk(B);
    cluster.setIsolated(C, true);
    cluster.writeText("b");
    cluster.stopNode(A);
    restoreDisk(B);
    cluster.setIsolated(C, false);

    cluster.runFor(MANY_ELECTIONS_MILLIS);

    assertThat(cluster.findLeader()).isEqualTo(RaftNode.NO_NODE);
    assertThat(cluster.getMember(C).missingVoters).isEqualTo(NodeSet.of(A));
    cluster.startNode(A);
    cluster.awaitText(B, "ab");
  }

  @Test
  void rolledBackVoterLetsNoDeposedLeaderCommitOrRead() throws IOException {
    startCluster(3);
    copyDisk(B);
    cluster.setMessageFilter(isWithin(B, C));
    cluster.getNode(C).startElection();
    cluster.runUntil(() -> cluster.getMember(C).role == Role.LEADER);
    cluster.setIsolated(C, true);
    restoreDisk(B);
    cluster.runFor(5);
    cluster.setMessageFilter(isWithin(A, B));
    assertThat(cluster.getMember(A).role).isEqualTo(Role.LEADER);

    CompletableFuture<byte[]> read = cluster.getNode(A).executeQuery(COMMAND);
    CompletableFuture<byte[]> write = cluster.getNode(A).proposeCommand(COMMAND);

    assertThat(cluster.awaitFailure(read)).isEqualTo(RaftException.Reason.NOT_LEADER);
    assertThat(cluster.awaitFailure(write)).isEqualTo(RaftException.Reason.OUTCOME_UNKNOWN);
  }

  /** B votes for C and rolls back. If A then confirmed B, both A and C would have a majority. */
  @Test
  void olderLeaderDoesNotConfirmVoterWhoseLostVoteCanStillElect() throws IOException {
    startCluster(5);
    copyDisk(B);
    cluster.setMessageFilter(isWithin(B, C).or(isWithin(A, D)));
    cluster.getNode(C).startElection();
    cluster.runFor(10);
    List<Message> requestsToE =
        cluster.findMessages(isWithin(C, E).and(hasBody(Message.VoteRequest.class)));
    cluster.setMessageFilter(isWithin(A, B, D).or(isWithin(C, E)));
    restoreDisk(B);
    cluster.runFor(35);
    CompletableFuture<byte[]> write = cluster.getNode(A).proposeCommand(COMMAND);
    cluster.runFor(15);

    cluster.deliverMessages(requestsToE);
    cluster.runFor(10);

    assertThat(cluster.getMember(C).role).isEqualTo(Role.LEADER);
    assertThat(write).as("a write that leader C lacks").isNotDone();
    cluster.setMessageFilter(message -> true);
    cluster.awaitResult(cluster.getNode(C).proposeCommand(new byte[] {'b'}));
    cluster.awaitText(A, "ab");
  }

  /** The voters either get B's new requests, or B gets their old responses again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolledBackLeaderDoesNotWinItsTermAgain(boolean responsesRedelivered) throws IOException {
    startCluster(3);
    cluster.termIncrementsEqual = true;
    List<Message> oldNotices =
        cluster.findMessages(isSentTo(B).and(hasBody(Message.StampNotice.class)));
    copyDisk(B);
    cluster.setMessageFilter(hasBody(Message.AppendRequest.class).negate());
    cluster.getNode(B).startElection();
    cluster.runFor(10);
    long term = cluster.getMember(B).wonTerms.get(0);
    List<Message> oldVotes =
        cluster.findMessages(isSentTo(B).and(hasBody(Message.VoteResponse.class)));

    // Each start that handles a message raises the stamp, until it overtakes the lost one.
    cluster.setIsolated(B, true);
    restoreDisk(B);
    for (int restartCount = 0; restartCount < 5; restartCount++) {
      cluster.deliverMessages(oldNotices);
      cluster.stopNode(B);
      cluster.startNode(B);
    }
    cluster.deliverMessages(oldNotices);
    cluster.setIsolated(B, responsesRedelivered);
    cluster.getNode(B).startElection();
    cluster.runFor(10);
    cluster.deliverMessages(responsesRedelivered ? oldVotes : List.of());

    NodeStatus status = cluster.awaitResult(cluster.getNode(B).getStatus());
    assertThat(status.term()).isEqualTo(term);
    assertThat(status.role()).isEqualTo(Role.CANDIDATE);
    cluster.setIsolated(B, false);
    cluster.setMessageFilter(message -> true);
    cluster.writeText("b");
    cluster.awaitText(B, "ab");
  }

  @Test
  void confirmationOfEarlierIncarnationIsIgnored() throws IOException {
    startCluster(3);
    List<Message> oldRequests =
        cluster.findMessages(isSentTo(B).and(hasBody(Message.AppendRequest.class)));
    cluster.setIsolated(B, true);
    cluster.stopNode(B);
    cluster.startNode(B);

    cluster.deliverMessages(oldRequests);

    assertThat(oldRequests).anyMatch(old -> ((Message.AppendRequest) old.body()).caughtUp());
    assertThat(cluster.getStorageStatus(B)).isEqualTo(StorageStatus.UNCONFIRMED);
  }

  @Test
  void lateMessagesOfEarlierIncarnationsDoNotPreventConfirmation() throws IOException {
    startCluster(3);
    copyDisk(B);
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      cluster.stopNode(B);
      cluster.startNode(B);
      cluster.writeText("b");
      cluster.waitUntilConfirmed(B);
    }
    List<Message> oldMessages = cluster.findMessages(message -> true);
    restoreDisk(B);
    for (int count = 0; count < 20; count++) {
      cluster.deliverMessages(oldMessages);
    }

    cluster.waitUntilConfirmed(B);
    cluster.stopNode(A);
    cluster.writeText("c");
    cluster.awaitText(B, "abbbc");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void anyMinorityMayRestartWhileTheRestServes(int voterCount) throws IOException {
    startCluster(voterCount);
    for (int firstId = 0; firstId < voterCount; firstId++) {
      int[] minority =
          IntStream.range(firstId, firstId + (voterCount - 1) / 2)
              .map(nodeId -> nodeId % voterCount)
              .toArray();
      Arrays.stream(minority).forEach(cluster::stopNode);
      cluster.writeText("b");
      Arrays.stream(minority).forEach(cluster::startNode);
      Arrays.stream(minority).forEach(cluster::waitUntilConfirmed);
    }

    cluster.awaitText(A, "a" + "b".repeat(voterCount));
  }

  @ParameterizedTest
  @CsvSource({"1,1", "3,3", "4,3", "5,5", "6,5", "7,7"})
  void restartOfAllNeedsTheLargerQuorum(int voterCount, int quorumSize) throws IOException {
    startCluster(voterCount);
    IntStream.range(0, voterCount).forEach(cluster::stopNode);
    IntStream.range(0, quorumSize - 1).forEach(cluster::startNode);
    cluster.runFor(MANY_ELECTIONS_MILLIS);
    assertThat(cluster.findLeader()).isEqualTo(RaftNode.NO_NODE);

    cluster.startNode(quorumSize - 1);

    cluster.writeText("b");
    cluster.awaitText(A, "ab");
  }

  @ParameterizedTest
  @CsvSource({"3,true", "3,false", "5,true", "5,false"})
  void restartOfAllRecoversWithOneLostDisk(int voterCount, boolean empty) throws IOException {
    startCluster(voterCount);
    copyDisk(A);
    cluster.writeText("b");
    IntStream.range(0, voterCount).forEach(cluster::stopNode);
    TestFiles.deleteTree(cluster.getDirectory(A));
    if (!empty) {
      TestFiles.copyTree(directory.resolve("copy"), cluster.getDirectory(A));
      NodeDirectories.markLost(cluster.getDirectory(A));
    }
    cluster.startNode(A);
    assertThat(cluster.getStorageStatus(A)).isEqualTo(StorageStatus.LOST);
    IntStream.range(1, voterCount).forEach(cluster::startNode);

    cluster.writeText("c");
    cluster.awaitText(A, "abc");
    cluster.waitUntilConfirmed(A);
  }

  @Test
  void lostOnlyVoterDoesNotLead() throws IOException {
    startCluster(1);
    cluster.stopNode(A);
    cluster.startLostNode(A);
    cluster.runFor(MANY_ELECTIONS_MILLIS);
    assertThat(cluster.findLeader()).isEqualTo(RaftNode.NO_NODE);
  }

  private void startCluster(int voterCount) throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, voterCount, voterCount);
  }

  private void copyDisk(int nodeId) throws IOException {
    TestFiles.copyTree(cluster.getDirectory(nodeId), directory.resolve("copy"));
  }

  private void restoreDisk(int nodeId) throws IOException {
    cluster.stopNode(nodeId);
    TestFiles.replaceTree(directory.resolve("copy"), cluster.getDirectory(nodeId));
    cluster.startNode(nodeId);
  }

  private static Predicate<Message> isSentTo(int nodeId) {
    return message -> message.receiverId() == nodeId;
  }

  private static Predicate<Message> hasBody(Class<? extends Message.Body> type) {
    return message -> type.isInstance(message.body());
  }
}
