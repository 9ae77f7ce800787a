package io.crashpoint.raft;

import static io.crashpoint.raft.TestCluster.isWithin;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expected failures: each test asserts the loss of the committed command "b". */
class UndetectableRollbackTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;
  private static final int E = 4;

  @TempDir Path directory;

  /**
   * A second process on a copy of B's files stands for B after the image was taken. See
   * journal/bugs/restored-memory-image-stays-confirmed.md.
   */
  @Test
  void memoryImageLosesCommittedEntryBecauseOfOpenBug() throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 3)) {
      TestCluster.Member image = cluster.getMember(B);
      Path imageFiles = Files.move(cluster.getDirectory(B), directory.resolve("image"));
      TestFiles.copyTree(imageFiles, cluster.getDirectory(B));
      cluster.setMessageFilter(isWithin(B, C).negate());
      cluster.startNode(B);
      cluster.waitUntilConfirmed(B);
      cluster.setMessageFilter(isWithin(A, B));
      cluster.writeText("b");
      cluster.stopNode(A);
      cluster.stopNode(B);
      cluster.runFor(10);
      TestFiles.deleteTree(cluster.getDirectory(B));
      Files.move(imageFiles, cluster.getDirectory(B));
      cluster.replaceMember(B, image);
      cluster.setMessageFilter(message -> true);

      assertCommittedEntryIsLost(cluster);
    }
  }

  /** C misses its removal. See journal/bugs/old-copy-leads-with-emptied-removed-node.md. */
  @Test
  void oldCopyAndRemovedNodesLoseCommittedEntryBecauseOfOpenBug() throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 5)) {
      TestFiles.copyTree(cluster.getDirectory(B), directory.resolve("copy"));
      cluster.setIsolated(C, true);
      cluster.awaitResult(cluster.getNode(A).changeVoters(NodeSet.of(B, D, E)));
      cluster.stopNode(A);
      cluster.writeText("b");
      for (int nodeId : new int[] {B, D, E}) {
        cluster.stopNode(nodeId);
      }
      cluster.runFor(10);
      TestFiles.deleteTree(cluster.getDirectory(A));
      TestFiles.replaceTree(directory.resolve("copy"), cluster.getDirectory(B));
      cluster.startNode(A);
      cluster.startNode(B);
      cluster.setIsolated(C, false);

      assertCommittedEntryIsLost(cluster);
    }
  }

  /** The correct result is that no leader is elected. */
  private static void assertCommittedEntryIsLost(TestCluster cluster) {
    cluster.runFor(3000);
    assertThat(cluster.findLeader()).isNotEqualTo(RaftNode.NO_NODE);
    cluster.writeText("c");
    assertThat(cluster.getMember(cluster.findLeader()).stateMachine.getText()).isEqualTo("ac");
  }
}
