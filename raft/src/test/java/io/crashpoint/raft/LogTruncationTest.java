package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The removal of a deposed leader's uncommitted entries. */
class LogTruncationTest {
  private static final RaftSettings SETTINGS =
      new RaftSettings(1 << 20, 7, 0, 0, 4, 2, 10, 100, 1000, true);

  @TempDir Path directory;

  /**
   * A power loss in an in-place truncation leaves zeros before intact records on ext4, which
   * recovery cannot distinguish from damage. The hard link shows what happens to the old inode.
   */
  @Test
  void doesNotTruncateSyncedRecordsInPlace() throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, SETTINGS, 3, 3)) {
      proposeUncommittedBatches(cluster);
      Path segment = Collections.max(TestFiles.listTree(cluster.getDirectory(0).resolve("log")));
      Path oldInode = Files.createLink(directory.resolve("old-inode"), segment);
      byte[] oldContent = Files.readAllBytes(oldInode);
      assertThat(oldContent).hasSizeGreaterThan(15_000);

      cluster.writeText("b");
      cluster.setIsolated(0, false);
      cluster.awaitText(0, "ab");
      cluster.runFor(50);

      assertThat(Files.size(oldInode)).isEqualTo(oldContent.length);
      assertThat(oldInode).hasBinaryContent(oldContent);
      cluster.stopNode(0);
      assertThat(cluster.startNode(0).failure).isNull();
      cluster.awaitText(0, "ab");
    }
  }

  /** The same zeros are damage if the acknowledged index was not lowered to them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesInterruptedTruncationOfEarlierRelease(boolean indexLowered) throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, SETTINGS, 3, 3)) {
      Path indexFile = cluster.getDirectory(0).resolve("acknowledged-index");
      Path segment = Collections.max(TestFiles.listTree(cluster.getDirectory(0).resolve("log")));
      byte[] indexAtCut = Files.readAllBytes(indexFile);
      int cutOffset = (int) Files.size(segment);
      proposeUncommittedBatches(cluster);
      cluster.stopNode(0);
      byte[] content = Files.readAllBytes(segment);
      Arrays.fill(content, cutOffset, 4096, (byte) 0);
      Files.write(segment, content);
      if (indexLowered) {
        Files.write(indexFile, indexAtCut);
      }

      Exception failure = cluster.startNode(0).failure;

      if (indexLowered) {
        assertThat(failure).isNull();
        cluster.writeText("b");
        cluster.setIsolated(0, false);
        cluster.awaitText(0, "ab");
      } else {
        assertThat(failure).hasMessageContaining("synced record at offset " + cutOffset);
      }
    }
  }

  private static void proposeUncommittedBatches(TestCluster cluster) {
    cluster.setIsolated(0, true);
    for (int batch = 0; batch < 3; batch++) {
      var unused = cluster.getNode(0).proposeCommand(new byte[5000]);
      cluster.runFor(5);
    }
  }
}
