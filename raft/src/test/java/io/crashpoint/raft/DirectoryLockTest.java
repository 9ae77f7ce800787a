package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node at a time uses a data directory. */
class DirectoryLockTest {
  private static final int A = 0;
  private static final int LOCKED_STATUS = 7;

  /**
   * Exits with {@link #LOCKED_STATUS} if another process has locked the directory in its argument.
   */
  static final class LockProbe {
    private LockProbe() {}

    public static void main(String[] arguments) {
      try {
        RaftNode.formatStorage(A, Path.of(arguments[0]), NodeSet.of(A));
      } catch (IOException e) {
        System.exit(e.getMessage().endsWith("in another process") ? LOCKED_STATUS : 0);
      }
    }
  }

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesSecondNodeInThisProcessAndInAnother() throws IOException, InterruptedException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 1, 1);
    RaftNode firstNode = cluster.getNode(A);
    Path fileInProgress = Files.createFile(cluster.getDirectory(A).resolve("snapshot/1.tmp"));

    assertThat(cluster.startNode(A).failure).hasMessageContaining("in use by another node");

    assertThat(fileInProgress).exists();
    assertThat(runLockProbe())
        .as("after the refused node closed its files")
        .isEqualTo(LOCKED_STATUS);
    cluster.awaitResult(firstNode.stopNode());
    assertThat(runLockProbe()).isZero();
  }

  private int runLockProbe() throws IOException, InterruptedException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            LockProbe.class.getName(),
            cluster.getDirectory(A).toString())
        .start()
        .waitFor();
  }
}
