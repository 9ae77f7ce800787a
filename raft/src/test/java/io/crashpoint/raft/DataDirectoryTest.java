package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  /** Three voters of version 0.1.0 that committed "abcde". Node 0 has a snapshot of "abc". */
  private static final Path VERSION_1_FIXTURE = Path.of("src/test/resources/storage-version-1");

  @TempDir Path directory;

  @Test
  void opensStorageOfVersion1() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, TestCluster.SETTINGS, 3, 3)) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.stopNode(nodeId);
        TestFiles.replaceTree(
            VERSION_1_FIXTURE.resolve("node-" + nodeId), cluster.getDirectory(nodeId));
      }
      cluster.runFor(10);
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        assertThat(cluster.startNode(nodeId).recoveredState.catchingUp()).isFalse();
      }
      assertThat(cluster.getMember(0).stateMachine.getText()).startsWith("abc");

      cluster.writeText("f");

      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.awaitText(nodeId, "abcdef");
        assertThat(cluster.getMember(nodeId).catchUpCount).isZero();
      }
    }
  }

  @Test
  void createsFilesThatOnlyTheOwnerCanAccess() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, TestCluster.SETTINGS, 1, 1)) {
      cluster.writeText("abcdefghij");
      cluster.awaitResult(cluster.getNode(0).takeSnapshot());

      for (Path path : TestFiles.listTree(cluster.getDirectory(0))) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("%s", path)
            .isEqualTo(Files.isDirectory(path) ? "rwx------" : "rw-------");
      }
    }
  }
}
