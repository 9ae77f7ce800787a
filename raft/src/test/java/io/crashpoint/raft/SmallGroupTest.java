package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.internal.storage.LegacyDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sizes that a group may have, and the smaller ones that earlier releases have stored. */
class SmallGroupTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;
  private static final long MANY_ELECTIONS_MILLIS = 3000;
  private static final Configuration ONLY_A = Configuration.ofVoters(NodeSet.of(A));

  /** The voters A,B became A, and then A,C,D. */
  private static final List<LogEntry> HISTORY =
      List.of(
          new LogEntry.Command(1, 1, new byte[] {'a'}),
          createChange(2, NodeSet.of(A), NodeSet.of(A, B)),
          createChange(3, NodeSet.of(A), NodeSet.EMPTY),
          createChange(4, NodeSet.of(A, C, D), NodeSet.of(A)),
          createChange(5, NodeSet.of(A, C, D), NodeSet.EMPTY),
          new LogEntry.Command(6, 1, new byte[] {'b'}));

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory, TestCluster.SETTINGS, 0, 0);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void newPairIsRefused() throws IOException {
    assertThatThrownBy(() -> RaftNode.formatStorage(A, cluster.getDirectory(A), NodeSet.of(A, B)))
        .hasMessageContaining("expected 1 voter or at least 3");
    assertThat(cluster.getDirectory(A)).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"1, 0 1 2", "1, 1", "3, 0 1", "3, 0"})
  void changeFromOneOrToFewerThanThreeIsRejected(int voterCount, String voterIds)
      throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, voterCount, 3);
    NodeSet voters =
        NodeSet.of(Stream.of(voterIds.split(" ")).mapToInt(Integer::parseInt).toArray());
    Configuration original = getConfiguration(A);

    assertThat(cluster.awaitFailure(cluster.getNode(A).changeVoters(voters)))
        .isEqualTo(RaftException.Reason.REJECTED);

    assertThat(cluster.awaitResult(cluster.getNode(A).changeVoters(original.voters())))
        .isEqualTo(original);
  }

  @Test
  void existingPairServesAndGrows() throws IOException {
    startMember(A, 1);
    startMember(B, 1);
    RaftNode.formatStorage(C, cluster.getDirectory(C), NodeSet.of(A, B));
    cluster.startNode(C);
    cluster.writeText("b");

    cluster.awaitResult(cluster.getNode(cluster.awaitLeader()).changeVoters(NodeSet.of(A, B, C)));

    cluster.awaitText(C, "ab");
  }

  /** B is on a copy from the time of the pair, which may have grown since, and A was emptied. */
  @Test
  void oldCopyAndEmptiedRemovedNodeElectNoLeader() throws IOException {
    startMember(B, 1);
    cluster.startNode(A);

    cluster.runFor(MANY_ELECTIONS_MILLIS);

    assertThat(cluster.getMember(A).wonTerms).isEmpty();
    assertThat(cluster.getMember(B).wonTerms).isEmpty();
  }

  /** A is on a copy from the time of the pair, and B holds the joint or the final entry. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void removedNodeAndOldCopyElectNoLeader(int lastIndexOfB) throws IOException {
    startMember(A, 1);
    startMember(B, lastIndexOfB);

    cluster.runFor(MANY_ELECTIONS_MILLIS);

    assertThat(cluster.getMember(A).wonTerms).isEmpty();
    assertThat(cluster.getMember(B).wonTerms).isEmpty();
    startMember(C, HISTORY.size());
    startMember(D, HISTORY.size());
    cluster.writeText("c");
    cluster.awaitText(A, "abc");
  }

  /** No stamp or match index in the leader's message proves the rollback. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpThatStopsAtTheVoterSetOfOneElectsNoLeader(boolean fromSnapshot) throws IOException {
    startMember(A, 1);
    Message.Body body =
        fromSnapshot
            ? new Message.SnapshotChunk(new SnapshotMetadata(3, 1, ONLY_A), 0, new byte[0], 0, true)
            : new Message.AppendRequest(1, 1, HISTORY.subList(1, 3), 0, 0, 0, false, NodeSet.EMPTY);
    StorageStamp stamp = new StorageStamp(1, 1, 1, false);
    cluster.deliverMessages(
        List.of(
            new Message(
                cluster.clusterId,
                C,
                A,
                2,
                stamp,
                StorageStamp.UNKNOWN,
                StorageStatus.CONFIRMED,
                body)));
    cluster.runFor(10);
    cluster.stopNode(A);
    cluster.startNode(A);

    cluster.runFor(MANY_ELECTIONS_MILLIS);

    assertThat(getConfiguration(A)).isEqualTo(ONLY_A);
    assertThat(cluster.getMember(A).wonTerms).isEmpty();
  }

  private void startMember(int nodeId, int lastIndex) throws IOException {
    LegacyDirectories.createPairMember(
        nodeId, cluster.getDirectory(nodeId), HISTORY.subList(0, lastIndex));
    assertThat(cluster.startNode(nodeId).failure).isNull();
  }

  private Configuration getConfiguration(int nodeId) {
    return cluster.awaitResult(cluster.getNode(nodeId).getStatus()).configuration();
  }

  private static LogEntry createChange(long index, NodeSet voters, NodeSet outgoingVoters) {
    return new LogEntry.ConfigurationChange(
        index, 1, new Configuration(voters, outgoingVoters, NodeSet.EMPTY));
  }
}
