package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of A and B passes through a voter set of one, and A returns on a copy from before. */
class OnlyVoterTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;
  private static final Configuration ONLY_A = Configuration.ofVoters(NodeSet.of(A));
  private static final long MANY_ELECTIONS_MILLIS = 3000;

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory, TestCluster.SETTINGS, 2, 4);
    cluster.runFor(10);
    cluster.getNode(A).startElection();
    cluster.writeText("a");
    cluster.runFor(50);
    TestFiles.copyTree(cluster.getDirectory(A), directory.resolve("copy"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void removedNodeAndOldCopyElectNoLeader(boolean finalEntryLost, boolean removedNodeRestarted)
      throws IOException {
    cluster.setMessageFilter(message -> !finalEntryLost || !isFinalEntryForB(message));
    changeVoters(A);
    cluster.setIsolated(B, true);
    changeVoters(A, C, D);
    cluster.writeText("b");
    cluster.setMessageFilter(message -> (message.senderId() <= B) == (message.receiverId() <= B));
    restoreCopyOfA();
    cluster.setIsolated(B, false);
    if (removedNodeRestarted) {
      cluster.stopNode(B);
      cluster.startNode(B);
    }

    cluster.runFor(MANY_ELECTIONS_MILLIS);

    assertThat(cluster.getMember(A).wonTerms).isEmpty();
    assertThat(cluster.getMember(B).wonTerms).isEmpty();
    cluster.setMessageFilter(message -> true);
    cluster.writeText("c");
    cluster.awaitText(A, "abc");
  }

  /** The echo is cleared, as if the stamp of A had overtaken the one that its peers remember. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpThatStopsAtTheVoterSetOfOneElectsNoLeader(boolean fromSnapshot) throws IOException {
    cluster.awaitResult(cluster.getNode(A).addLearner(C));
    cluster.awaitResult(cluster.getNode(A).addLearner(D));
    changeVoters(A);
    cluster.writeText("bcdefgh");
    if (fromSnapshot) {
      cluster.awaitResult(cluster.getNode(C).takeSnapshot());
      cluster.awaitResult(cluster.getNode(D).takeSnapshot());
    }
    changeVoters(A, C, D);
    restoreCopyOfA();
    cluster.awaitText(A, "abcdefgh");
    List<Message> catchUp =
        cluster.findMessages(message -> message.receiverId() == A && message.senderId() >= C);
    cluster.setIsolated(A, true);
    restoreCopyOfA();

    for (Message message : catchUp) {
      if (!getConfiguration(A).equals(ONLY_A) && carriesHistory(message)) {
        cluster.deliverMessages(List.of(clearEvidence(message)));
      }
    }
    cluster.stopNode(A);
    cluster.startNode(A);
    cluster.runFor(MANY_ELECTIONS_MILLIS);

    assertThat(getConfiguration(A).voters()).isEqualTo(NodeSet.of(A));
    assertThat(cluster.getMember(A).recoveredState.snapshot() != null).isEqualTo(fromSnapshot);
    assertThat(cluster.getMember(A).wonTerms).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {B, C})
  void anotherNodeLeadsTheChangeThatMakesItTheOnlyVoter(int successorId) {
    assertThat(changeVoters(successorId))
        .isEqualTo(Configuration.ofVoters(NodeSet.of(successorId)));

    assertThat(cluster.findLeader()).isEqualTo(successorId);
    cluster.stopNode(A);
    cluster.writeText("b");
    cluster.awaitText(successorId, "ab");
  }

  @Test
  void laggingFormerLeaderLearnsOfForwardedChange() {
    Configuration onlyB = Configuration.ofVoters(NodeSet.of(B));
    changeVoters(A, B, C);
    CompletableFuture<Configuration> change = cluster.getNode(A).changeVoters(onlyB.voters());
    Predicate<Message> isRequest = message -> message.body() instanceof Message.OnlyVoterRequest;
    cluster.runUntil(() -> !cluster.findMessages(isRequest).isEmpty());
    cluster.setMessageFilter(message -> message.receiverId() != A);
    cluster.runFor(2L * TestCluster.SETTINGS.heartbeatIntervalMillis());
    cluster.setMessageFilter(message -> true);

    assertThat(cluster.awaitResult(change)).isEqualTo(onlyB);
  }

  @Test
  void delayedRequestDoesNotUndoLaterChange() {
    changeVoters(B);
    List<Message> requests =
        cluster.findMessages(message -> message.body() instanceof Message.OnlyVoterRequest);
    Configuration grown = changeVoters(B, C, D);

    cluster.deliverMessages(requests);
    cluster.runFor(500);

    assertThat(requests).isNotEmpty();
    assertThat(getConfiguration(B)).isEqualTo(grown);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unansweredRequestFailsAtTimeoutOrStop(boolean stopped) {
    cluster.setMessageFilter(message -> !(message.body() instanceof Message.OnlyVoterRequest));
    CompletableFuture<Configuration> change = cluster.getNode(A).changeVoters(NodeSet.of(B));
    cluster.runUntil(() -> cluster.findLeader() == B);
    if (stopped) {
      cluster.stopNode(A);
    }

    assertThat(cluster.awaitFailure(change)).isEqualTo(RaftException.Reason.OUTCOME_UNKNOWN);
  }

  @Test
  void onlyVoterSendsOnlyDurableEntries() {
    cluster.setMessageFilter(
        message -> {
          if (isFinalEntryForB(message)) {
            assertThat(cluster.getMember(A).durableIndex)
                .isGreaterThan(((Message.AppendRequest) message.body()).previousIndex());
          }
          return true;
        });

    changeVoters(A);

    assertThat(getConfiguration(B)).isEqualTo(ONLY_A);
  }

  private Configuration changeVoters(int... voterIds) {
    RaftNode leader = cluster.getNode(cluster.awaitLeader());
    Configuration configuration = cluster.awaitResult(leader.changeVoters(NodeSet.of(voterIds)));
    cluster.runFor(50);
    return configuration;
  }

  private Configuration getConfiguration(int nodeId) {
    NodeStatus status = cluster.awaitResult(cluster.getNode(nodeId).getStatus());
    return status.configuration().withLearners(NodeSet.EMPTY);
  }

  private void restoreCopyOfA() throws IOException {
    cluster.stopNode(A);
    TestFiles.replaceTree(directory.resolve("copy"), cluster.getDirectory(A));
    cluster.startNode(A);
  }

  private static boolean isFinalEntryForB(Message message) {
    return message.receiverId() == B
        && message.body() instanceof Message.AppendRequest request
        && request.entries().stream()
            .anyMatch(
                entry ->
                    entry instanceof LogEntry.ConfigurationChange change
                        && change.configuration().equals(ONLY_A));
  }

  private static boolean carriesHistory(Message message) {
    return message.body() instanceof Message.AppendRequest
        || message.body() instanceof Message.SnapshotChunk;
  }

  /** Removes the echo and the match index, either of which can also prove a rollback. */
  private static Message clearEvidence(Message message) {
    Message.Body body = message.body();
    if (body instanceof Message.AppendRequest request) {
      body =
          new Message.AppendRequest(
              request.previousIndex(),
              request.previousTerm(),
              request.entries(),
              0,
              0,
              0,
              false,
              request.initialVoters());
    }
    return new Message(
        message.clusterId(),
        message.senderId(),
        message.receiverId(),
        message.term(),
        message.senderStamp(),
        StorageStamp.UNKNOWN,
        message.senderStatus(),
        body);
  }
}
