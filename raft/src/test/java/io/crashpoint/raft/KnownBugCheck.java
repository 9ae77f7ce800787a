package io.crashpoint.raft;

import static io.crashpoint.raft.TestCluster.isWithin;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expected to fail. The scripts in {@code known-bugs/} run these tests. */
class KnownBugCheck {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;

  @TempDir Path directory;

  /** A second process on a copy of B's files stands for B's life after the image was taken. */
  @Test
  void memoryImageElectsNoLeaderThatLacksCommittedEntry() throws IOException {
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

      assertNoLeaderIsElected(cluster);
    }
  }

  @Test
  void oldCopyAndEmptiedRemovedNodeElectNoLeader() throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 2, 4)) {
      TestFiles.copyTree(cluster.getDirectory(B), directory.resolve("copy"));
      cluster.awaitResult(cluster.getNode(A).changeVoters(NodeSet.of(B, C, D)));
      cluster.stopNode(A);
      cluster.writeText("b");
      cluster.setIsolated(C, true);
      cluster.setIsolated(D, true);
      cluster.stopNode(B);
      cluster.runFor(10);
      TestFiles.deleteTree(cluster.getDirectory(A));
      TestFiles.replaceTree(directory.resolve("copy"), cluster.getDirectory(B));
      cluster.startNode(A);
      cluster.startNode(B);

      assertNoLeaderIsElected(cluster);
    }
  }

  @Test
  void oldCopyOfFormerOnlyVoterDoesNotLead() throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 1, 3)) {
      TestFiles.copyTree(cluster.getDirectory(A), directory.resolve("copy"));
      cluster.awaitResult(cluster.getNode(A).changeVoters(NodeSet.of(A, B, C)));
      cluster.writeText("b");
      cluster.close();
      TestFiles.replaceTree(directory.resolve("copy"), cluster.getDirectory(A));
      cluster.startNode(A);
      assertNoLeaderIsElected(cluster);
    }
  }

  private static void assertNoLeaderIsElected(TestCluster cluster) {
    cluster.runFor(3000);
    assertThat(cluster.findLeader())
        .as("leader without the committed entry")
        .isEqualTo(RaftNode.NO_NODE);
  }
}
