package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.admin.Backups;
import io.crashpoint.raft.admin.NodeDirectories;
import io.crashpoint.raft.internal.storage.LegacyDirectories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports and starts of a copy that has one file from after a change of leader. */
class MixedCopyExportTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;

  @TempDir Path directory;
  private TestCluster cluster;
  private Path copy;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestCluster.startServing(directory.resolve("cluster"), TestCluster.SETTINGS, 3, 3);
    copy = directory.resolve("copy");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void shorterLogOfLaterTermDoesNotReplaceMissingEntries(boolean versionTwo, boolean markedLost)
      throws IOException {
    TestFiles.copyTree(cluster.getDirectory(B), copy);
    electSuccessor();
    cluster.setIsolated(A, false);
    cluster.awaitText(A, "ab");
    cluster.stopNode(A);
    cluster.writeText("cde");
    cluster.close();
    copyFile(B, "acknowledged-index");
    if (versionTwo) {
      LegacyDirectories.convertToVersionTwo(copy);
    }
    if (markedLost) {
      NodeDirectories.markLost(copy);
    }

    assertExportRefused(copy, cluster.getDirectory(A));
    assertThat(exportDirectories(copy, cluster.getDirectory(C))).isEqualTo(cluster.getDirectory(C));
  }

  @Test
  void uncommittedEntriesOfDeposedLeaderDoNotReplaceMissingEntries() throws IOException {
    TestFiles.copyTree(cluster.getDirectory(B), copy);
    proposeUncommittedEntries();
    electSuccessor();
    cluster.close();
    copyFile(B, "acknowledged-index");

    assertExportRefused(copy, cluster.getDirectory(A));
  }

  /** The export should be refused: the log of A lacks the acknowledged write "b". */
  @Test
  void deposedLeaderReplacesMissingEntriesOfVersionTwoBecauseOfOpenBug() throws IOException {
    TestFiles.copyTree(cluster.getDirectory(B), copy);
    proposeUncommittedEntries();
    electSuccessor();
    cluster.close();
    copyFile(B, "acknowledged-index");
    LegacyDirectories.convertToVersionTwo(copy);

    assertThat(exportDirectories(copy, cluster.getDirectory(A))).isEqualTo(cluster.getDirectory(A));
  }

  @Test
  void copiedEntriesThatSuccessorReplacedDoNotHideMissingEntries() throws IOException {
    proposeUncommittedEntries();
    TestFiles.copyTree(cluster.getDirectory(A), copy);
    electSuccessor();
    cluster.setIsolated(A, false);
    cluster.awaitText(A, "ab");
    cluster.runFor(10);
    cluster.close();
    copyFile(A, "acknowledged-index");

    assertExportRefused(copy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shorterLogOfSuccessorReplacesDamagedLogOfDeposedLeader(boolean markedLost)
      throws IOException {
    proposeUncommittedEntries();
    electSuccessor();
    cluster.stopNode(A);
    cluster.startNode(A);
    cluster.close();
    Path damaged = cluster.getDirectory(A);
    Files.delete(Collections.max(TestFiles.listTree(damaged.resolve("log"))));
    if (markedLost) {
      NodeDirectories.markLost(damaged);
    }

    assertExportRefused(damaged);
    assertThat(exportDirectories(damaged, cluster.getDirectory(B)))
        .isEqualTo(cluster.getDirectory(B));
  }

  @Test
  void commitIndexOfLaterHardStateDoesNotCommitReplacedEntries() throws IOException {
    proposeUncommittedEntries();
    TestFiles.copyTree(cluster.getDirectory(A), copy);
    electSuccessor();
    cluster.setIsolated(A, false);
    cluster.awaitText(A, "ab");
    cluster.stopNode(A);
    cluster.startNode(A);
    cluster.waitUntilConfirmed(A);
    cluster.stopNode(A);
    copyFile(A, "hard-state");
    TestFiles.replaceTree(copy, cluster.getDirectory(A));

    TestCluster.Member member = cluster.startLostNode(A);
    cluster.writeText("c");

    cluster.waitUntilConfirmed(A);
    assertThat(member.failure).isNull();
    cluster.awaitText(A, "abc");
  }

  /** The first export should succeed: see journal/bugs/export-of-mixed-copy-is-a-conflict.md. */
  @Test
  void exportRefusesLaterHardStateAsConflictBecauseOfOpenBug() throws IOException {
    proposeUncommittedEntries();
    TestFiles.copyTree(cluster.getDirectory(A), copy);
    electSuccessor();
    cluster.setIsolated(A, false);
    cluster.awaitText(A, "ab");
    cluster.stopNode(A);
    cluster.startNode(A);
    cluster.waitUntilConfirmed(A);
    cluster.close();
    copyFile(A, "hard-state");

    assertThatThrownBy(() -> exportDirectories(copy, cluster.getDirectory(B)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("conflict: the second has the newer log");
    assertThat(exportDirectories(cluster.getDirectory(B))).isEqualTo(cluster.getDirectory(B));
  }

  /** Release 0.5.0 accepts only the versions 1 and 2 of the hard state. */
  @Test
  void startConvertsDirectoryOfPreviousReleaseToVersionThree() throws IOException {
    cluster.close();
    for (int nodeId : List.of(A, B, C)) {
      LegacyDirectories.convertToVersionTwo(cluster.getDirectory(nodeId));
      assertThat(cluster.startNode(nodeId).failure).isNull();
    }
    cluster.writeText("b");
    cluster.awaitText(A, "ab");
    cluster.close();

    for (String name : List.of("hard-state", "acknowledged-index")) {
      byte[] content = Files.readAllBytes(cluster.getDirectory(A).resolve(name));
      assertThat(ByteBuffer.wrap(content).getInt(Integer.BYTES)).as(name).isEqualTo(3);
    }
  }

  private void proposeUncommittedEntries() {
    cluster.setIsolated(A, true);
    for (int count = 0; count < 12; count++) {
      var unused = cluster.getNode(A).proposeCommand(new byte[] {'x'});
    }
    cluster.runFor(10);
  }

  private void electSuccessor() {
    cluster.setIsolated(A, true);
    cluster.writeText("b");
  }

  private void copyFile(int nodeId, String name) throws IOException {
    Files.copy(
        cluster.getDirectory(nodeId).resolve(name),
        copy.resolve(name),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private Path exportDirectories(Path... directories) throws IOException {
    return Backups.exportDirectories(List.of(directories), directory.resolve("backup")).directory();
  }

  private void assertExportRefused(Path... directories) {
    assertThatThrownBy(() -> exportDirectories(directories))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("synced entries");
  }
}
