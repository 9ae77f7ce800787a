package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A trusted start on intact disks makes the nodes drop their peers' stamps. C then loses the
 * committed "x", and no stamp exposes that. The quorum rule alone must keep the entry.
 */
class RollbackAfterTrustedStartTest {
  private static final int B = 0;
  private static final int C = 1;
  private static final int A = 2;
  private static final int D = 3;
  private static final int E = 4;

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void threeVotersKeepCommittedEntry(boolean emptyDisk, boolean leaderRestarts) throws IOException {
    commitEntryOn(3, B, C);
    cluster.stopNode(A);
    cluster.stopNode(C);
    if (leaderRestarts) {
      cluster.stopNode(B);
      cluster.startNode(B);
    }
    blockRequestsFrom(B);
    cluster.startNode(A, StartMode.TRUSTED);
    waitUntilTrustedTerm(B);

    rollBackNode(emptyDisk);

    assertEntrySurvives(3);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void fiveVotersKeepCommittedEntry(boolean emptyDisk, boolean minorityIsolated)
      throws IOException {
    commitEntryOn(5, B, C, E);
    IntStream.range(0, 5).forEach(cluster::stopNode);
    blockRequestsFrom(B, E);
    cluster.setIsolated(C, true);
    IntStream.of(A, C, D).forEach(nodeId -> cluster.startNode(nodeId, StartMode.TRUSTED));
    for (int nodeId : new int[] {B, E}) {
      cluster.setIsolated(nodeId, minorityIsolated);
      cluster.startNode(nodeId);
      if (!minorityIsolated) {
        waitUntilTrustedTerm(nodeId);
      }
    }
    cluster.runFor(1000);
    cluster.stopNode(C);
    cluster.setIsolated(C, false);

    rollBackNode(emptyDisk);

    assertEntrySurvives(5);
  }

  private void commitEntryOn(int voterCount, int... nodeIds) throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, voterCount, voterCount);
    TestFiles.copyTree(cluster.getDirectory(C), directory.resolve("copy"));
    cluster.setMessageFilter(TestCluster.isWithin(nodeIds));
    cluster.writeText("x");
  }

  /** The nodes still respond and echo stamps, but can neither replicate nor win an election. */
  private void blockRequestsFrom(int... nodeIds) {
    NodeSet senders = NodeSet.of(nodeIds);
    cluster.setMessageFilter(
        message ->
            !senders.contains(message.senderId())
                || !(message.body() instanceof Message.VoteRequest
                    || message.body() instanceof Message.AppendRequest));
  }

  private void waitUntilTrustedTerm(int nodeId) {
    cluster.runFor(1000);
    assertThat(cluster.awaitResult(cluster.getNode(nodeId).getStatus()).term())
        .isEqualTo(cluster.awaitResult(cluster.getNode(A).getStatus()).term());
  }

  private void rollBackNode(boolean emptyDisk) throws IOException {
    TestFiles.deleteTree(cluster.getDirectory(C));
    if (!emptyDisk) {
      TestFiles.copyTree(directory.resolve("copy"), cluster.getDirectory(C));
    }
    cluster.startNode(C);
  }

  private void assertEntrySurvives(int voterCount) {
    cluster.runFor(1000);
    cluster.setMessageFilter(TestCluster.isWithin(A, C, D));
    cluster.runFor(2000);
    assertThat(cluster.findLeader()).as("leader without the entry").isEqualTo(RaftNode.NO_NODE);

    cluster.setMessageFilter(message -> true);
    IntStream.range(0, voterCount).forEach(nodeId -> cluster.setIsolated(nodeId, false));
    IntStream.range(0, voterCount).forEach(cluster::waitUntilConfirmed);
    cluster.writeText("b");
    IntStream.range(0, voterCount).forEach(nodeId -> cluster.awaitText(nodeId, "axb"));
  }
}
