package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
      cluster.setIsolated(0, true);
      for (int batch = 0; batch < 3; batch++) {
        var unused = cluster.getNode(0).proposeCommand(new byte[5000]);
        cluster.runFor(5);
      }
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
}
