package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.admin.Backups;
import io.crashpoint.raft.admin.NodeDirectories;
import io.crashpoint.raft.internal.storage.CorruptStorageException;
import io.crashpoint.raft.internal.storage.LegacyDirectories;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts a single voter on files that a crash or damage has left. */
class RecoveryTest {
  private static final String TEXT = "abcdefghijklmn";

  @TempDir Path directory;
  private TestCluster cluster;
  private Path dataDirectory;

  @BeforeEach
  void writeAndStop() throws IOException {
    cluster = new TestCluster(directory, TestCluster.SETTINGS, 1, 1);
    dataDirectory = cluster.getDirectory(0);
    cluster.writeText(TEXT);
    cluster.stopNode(0);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void dropsTornLastRecordAndAppendsAfterIt() throws IOException {
    Path indexFile = dataDirectory.resolve("acknowledged-index");
    cluster.startNode(0);
    cluster.writeText("o");
    byte[] indexBeforeBatch = Files.readAllBytes(indexFile);
    cluster.writeText("p");
    cluster.stopNode(0);
    Files.write(indexFile, indexBeforeBatch);
    Path segment = getLastFile("log");
    byte[] content = Files.readAllBytes(segment);
    Files.write(segment, Arrays.copyOf(content, content.length - 3));

    assertThat(cluster.startNode(0).recoveredState.entries()).hasSize(TEXT.length() + 3);
    cluster.writeText("z");
    cluster.stopNode(0);
    cluster.startNode(0);
    cluster.awaitText(0, TEXT + "oz");
  }

  @Test
  void stopsOnDamageBeforeLastBatch() throws IOException {
    TestFiles.flipBit(getLastFile("log"), 40);

    assertThat(cluster.startNode(0).failure).hasMessageContaining("synced record at offset 32");
  }

  @Test
  void stopsOnDamageToLastBatchThatRecoveryRewrote() throws IOException {
    LegacyDirectories.convertDirectory(dataDirectory);
    cluster.startNode(0);
    cluster.stopNode(0);
    Path segment = getLastFile("log");
    TestFiles.flipBit(segment, (int) Files.size(segment) - 1);

    assertThat(cluster.startNode(0).failure).hasMessageContaining("synced record");
  }

  @Test
  void stopsOnDamageToUnacknowledgedBatchThatRecoveryKept() throws IOException {
    Path indexFile = dataDirectory.resolve("acknowledged-index");
    cluster.startNode(0);
    cluster.writeText("o");
    byte[] indexBeforeBatch = Files.readAllBytes(indexFile);
    cluster.writeText("p");
    cluster.stopNode(0);
    Files.write(indexFile, indexBeforeBatch);
    assertThat(cluster.startNode(0).recoveredState.entries()).hasSize(TEXT.length() + 4);
    cluster.stopNode(0);
    Path segment = getLastFile("log");
    TestFiles.flipBit(segment, (int) Files.size(segment) - 1);

    assertThat(cluster.startNode(0).failure).hasMessageContaining("before the acknowledged index");
  }

  @Test
  void stopsOnDamageAtEndOfEarlierSegment() throws IOException {
    Path segment = listFiles("log").get(0);
    TestFiles.flipBit(segment, (int) Files.size(segment) - 1);

    assertThat(cluster.startNode(0).failure).hasMessageContaining("later segments exist");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void stopsOnMissingSegment(int position) throws IOException {
    Files.delete(listFiles("log").get(position));

    assertThat(cluster.startNode(0).failure).isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void stopsOnDamagedOrMissingHardState() throws IOException {
    TestFiles.flipBit(dataDirectory.resolve("hard-state"), 20);
    assertThat(cluster.startNode(0).failure).hasMessageContaining("checksum mismatch");

    Files.delete(dataDirectory.resolve("hard-state"));
    assertThat(cluster.startNode(0).failure).hasMessageContaining("hard state is missing");
  }

  @Test
  void stopsOnDamagedSnapshotBlock() throws IOException {
    takeSnapshotAndStop();
    TestFiles.flipBit(getLastFile("snapshot"), 8);

    assertThat(cluster.startNode(0).failure).hasMessageContaining("block at offset 7");
  }

  @Test
  void finishesLogResetOfInterruptedInstall() throws IOException {
    Path oldLog = directory.resolve("old-log");
    TestFiles.copyTree(dataDirectory.resolve("log"), oldLog);
    SnapshotMetadata snapshot = takeSnapshotAndStop();
    TestFiles.replaceTree(oldLog, dataDirectory.resolve("log"));

    RecoveredState state = cluster.startNode(0).recoveredState;

    assertThat(state.baseIndex()).isEqualTo(snapshot.index());
    assertThat(state.entries()).isEmpty();
    assertThat(listFiles("log")).hasSize(1);
  }

  @Test
  void deletesTemporaryFiles() throws IOException {
    Path leftover = Files.createFile(dataDirectory.resolve("hard-state.tmp"));

    assertThat(cluster.startNode(0).failure).isNull();
    assertThat(leftover).doesNotExist();
  }

  @Test
  void stopsWhenWriteFails() throws IOException {
    TestCluster.Member member = cluster.startNode(0);
    cluster.writeText("z");
    TestFiles.deleteTree(dataDirectory.resolve("snapshot"));

    assertThat(cluster.awaitFailure(member.node.takeSnapshot()))
        .isEqualTo(RaftException.Reason.OUTCOME_UNKNOWN);
    cluster.awaitResult(member.node.stopNode());
    assertThat(member.failure).isInstanceOf(IOException.class);
  }

  @Test
  void refusesDirectoryOfAnotherNode() throws IOException {
    Files.move(dataDirectory, cluster.getDirectory(1));

    assertThat(cluster.startNode(1).failure).hasMessageContaining("belongs to node 0");
  }

  @Test
  void refusesToFormatTwice() {
    assertThatThrownBy(() -> RaftNode.formatStorage(0, dataDirectory, NodeSet.of(0)))
        .isInstanceOf(FileAlreadyExistsException.class);

    cluster.startNode(0);
    cluster.awaitText(0, TEXT);
  }

  @Test
  void repeatsFormatThatWroteItsHardState() throws IOException {
    Path spare = cluster.getDirectory(1);
    RaftNode.formatStorage(1, spare, NodeSet.of(0));
    Path marker = Files.createFile(spare.resolve("format.tmp"));

    RaftNode.formatStorage(1, spare, NodeSet.of(0));

    assertThat(marker).doesNotExist();
    assertThatThrownBy(() -> RaftNode.formatStorage(2, spare, NodeSet.of(0)))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThatThrownBy(() -> RaftNode.formatStorage(new UUID(0, 0), 1, spare, NodeSet.of(0)))
        .hasMessageContaining("expected a random id");
  }

  @Test
  void ignoresAndKeepsForeignFilesWithItsSuffixes() throws IOException {
    takeSnapshotAndStop();
    List<Path> foreignFiles =
        List.of(
            dataDirectory.resolve("log/._" + getLastFile("log").getFileName()),
            dataDirectory.resolve("log/server.log"),
            dataDirectory.resolve("snapshot/._" + getLastFile("snapshot").getFileName()),
            dataDirectory.resolve("snapshot/copy.snapshot"));
    for (Path file : foreignFiles) {
      Files.write(file, new byte[100]);
    }

    takeSnapshotAndStop();

    assertThat(foreignFiles).allMatch(Files::exists);
    assertThat(Backups.inspectDirectory(dataDirectory).lastIndex()).isGreaterThan(TEXT.length());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyVoterOfEarlierReleaseLeadsOnlyOnceItIsConfirmed(boolean current) throws IOException {
    LegacyDirectories.removeClusterId(dataDirectory);
    for (int count = 0; count < 2; count++) {
      assertThat(NodeDirectories.mayBeFormerOnlyVoter(dataDirectory)).isTrue();
      assertThat(cluster.startNode(0).failure).hasMessageContaining("before its group grew");
      cluster.stopNode(0);
    }

    if (current) {
      NodeDirectories.assignClusterId(dataDirectory, RaftNode.NO_CLUSTER_ID);
    } else {
      NodeDirectories.markLost(dataDirectory);
    }

    assertThat(NodeDirectories.mayBeFormerOnlyVoter(dataDirectory)).isFalse();
    assertThat(cluster.startNode(0).failure).isNull();
    cluster.runFor(1000);
    assertThat(cluster.findLeader()).isEqualTo(current ? 0 : RaftNode.NO_NODE);
  }

  private SnapshotMetadata takeSnapshotAndStop() {
    cluster.startNode(0);
    cluster.writeText("z");
    SnapshotMetadata metadata = cluster.awaitResult(cluster.getNode(0).takeSnapshot());
    cluster.stopNode(0);
    return metadata;
  }

  private List<Path> listFiles(String subdirectory) throws IOException {
    List<Path> paths = TestFiles.listTree(dataDirectory.resolve(subdirectory));
    return paths.subList(1, paths.size());
  }

  private Path getLastFile(String subdirectory) throws IOException {
    return Collections.max(listFiles(subdirectory));
  }
}
