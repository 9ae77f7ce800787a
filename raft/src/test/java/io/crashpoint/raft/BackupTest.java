package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.admin.Backups;
import io.crashpoint.raft.admin.NodeDirectories;
import io.crashpoint.raft.internal.storage.CorruptStorageException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Online backups, exports, and the clusters that are created from them. */
class BackupTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final UUID NEW_ID = new UUID(1, 2);
  private static final NodeSet NEW_VOTERS = NodeSet.of(1, 3, 4);

  @TempDir Path directory;
  private TestCluster cluster;
  private Path file;

  @BeforeEach
  void startCluster() throws IOException {
    file = directory.resolve("backup");
    cluster = TestCluster.startServing(directory.resolve("old"), TestCluster.SETTINGS, 3, 4);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void onlineBackupHoldsTheStateAtItsRequestWhileSnapshotsReplaceIt() throws IOException {
    cluster.writeText("bcdefghijklmnopq");
    try (InputStream backup = cluster.awaitResult(cluster.getNode(A).openBackup())) {
      cluster.writeText("later");
      cluster.awaitResult(cluster.getNode(A).takeSnapshot());
      cluster.runFor(10);
      Backups.saveBackup(backup, file);
    }

    assertRestoredText("abcdefghijklmnopq");
  }

  @Test
  void deposedLeaderOpensNoBackup() {
    cluster.setIsolated(A, true);

    CompletableFuture<InputStream> backup = cluster.getNode(A).openBackup();
    cluster.runUntil(backup::isDone);

    assertThat(backup).isCompletedExceptionally();
    assertThat(cluster.awaitFailure(cluster.getNode(A).openBackup()))
        .isEqualTo(RaftException.Reason.NOT_LEADER);
  }

  @Test
  void stopAtAnyMomentCompletesTheRequest() {
    for (int delayMillis = 0; delayMillis < 20; delayMillis++) {
      int leaderId = cluster.awaitLeader();
      cluster.getMember(leaderId).snapshotDelayMillis = 1;
      CompletableFuture<InputStream> backup = cluster.getNode(leaderId).openBackup();
      cluster.runFor(delayMillis);
      cluster.stopNode(leaderId);
      assertThat(backup).isDone();
      cluster.startNode(leaderId);
      cluster.waitUntilConfirmed(leaderId);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportTakesTheNewestLogAndChangesNothing(boolean compacted) throws IOException {
    cluster.setIsolated(C, true);
    cluster.writeText("bcdefghijk");
    if (compacted) {
      cluster.awaitResult(cluster.getNode(B).takeSnapshot());
    }
    cluster.awaitResult(cluster.getNode(A).addLearner(3));
    cluster.writeText("l");
    cluster.close();
    Files.writeString(cluster.getDirectory(B).resolve("hard-state.tmp"), "");
    Map<Path, String> content = readTree(directory.resolve("old"));

    assertThat(exportNodes(C, B).directory()).isEqualTo(cluster.getDirectory(B));

    assertThat(readTree(directory.resolve("old"))).isEqualTo(content);
    assertRestoredText("abcdefghijkl");
  }

  @Test
  void exportReadsStorageOfVersion1() throws IOException {
    Path fixture = Path.of("src/test/resources/storage-version-1");
    Backups.exportDirectories(
        List.of(fixture.resolve("node-0"), fixture.resolve("node-1"), fixture.resolve("node-2")),
        file);

    assertRestoredText("abcde");
  }

  @Test
  void exportRefusesRunningNodeAndOtherDirectories() throws IOException {
    assertThatThrownBy(() -> exportNodes(A)).hasMessageContaining("is in use");
    cluster.close();
    assertThatThrownBy(() -> exportNodes(A, 9)).hasMessageContaining("has no hard-state");
    NodeDirectories.assignClusterId(cluster.getDirectory(B), NEW_ID);
    assertThatThrownBy(() -> exportNodes(A, B)).hasMessageContaining("different clusters");
    assertThat(file).doesNotExist();
  }

  @Test
  void exportRefusesLogThatLacksSyncedEntries() throws IOException {
    cluster.close();
    Path segment = cluster.getDirectory(A).resolve("log/0000000000000000001.log");
    assertThat(exportNodes(A).missingEntryCount()).isZero();
    TestFiles.flipBit(segment, (int) Files.size(segment) - 1);

    assertThatThrownBy(() -> exportNodes(A)).hasMessageContaining("lacks its last 1 synced");
    List<String> losses = new ArrayList<>();
    ExportOptions options = new ExportOptions(RaftNode.NO_CLUSTER_ID, losses::add, losses::add);
    assertThat(
            Backups.exportDirectories(List.of(cluster.getDirectory(A)), file, options)
                .missingEntryCount())
        .isOne();
    assertThat(losses).hasSize(1);
  }

  @Test
  void exportRefusesDamagedLogUnlessAnotherHasItsEntries() throws IOException {
    cluster.setIsolated(C, true);
    cluster.writeText("b");
    cluster.close();
    Path segment = cluster.getDirectory(A).resolve("log/0000000000000000001.log");
    TestFiles.flipBit(segment, (int) Files.size(segment) - 1);

    assertThatThrownBy(() -> exportNodes(C, A)).hasMessageContaining("node-0 lacks its last 1");
    assertThat(file).doesNotExist();
    assertThat(exportNodes(A, B, C).directory()).isEqualTo(cluster.getDirectory(B));
  }

  @Test
  void exportAcceptsLongerLogThatInterruptedInstallReplaces() throws IOException {
    cluster.setIsolated(A, true);
    for (int count = 0; count < 10; count++) {
      var unused = cluster.getNode(A).proposeCommand(new byte[] {'x'});
    }
    cluster.writeText("b");
    int leaderId = cluster.findLeader();
    cluster.awaitResult(cluster.getNode(leaderId).takeSnapshot());
    cluster.close();
    TestFiles.replaceTree(
        cluster.getDirectory(leaderId).resolve("snapshot"),
        cluster.getDirectory(A).resolve("snapshot"));

    assertThat(exportNodes(A).missingEntryCount()).isZero();
  }

  @Test
  void directoriesOfTwoClustersWithoutIdsAreRefused() throws IOException {
    Path otherRoot = Files.createDirectory(directory.resolve("other"));
    // Equal schedules give both clusters the same terms.
    List<Path> directories = new ArrayList<>();
    for (String text : List.of("b", "c")) {
      try (TestCluster other =
          TestCluster.startServing(otherRoot.resolve(text), TestCluster.SETTINGS, 3, 3)) {
        other.writeText(text);
        directories.add(other.getDirectory(A));
      }
    }

    assertThatThrownBy(() -> NodeDirectories.verifySameHistory(directories))
        .hasMessageContaining("different entries of one term at index 3");
    assertThatThrownBy(() -> Backups.exportDirectories(directories, file))
        .hasMessageContaining("different entries of one term at index 3");
  }

  @Test
  void exportAssumesClusterOfDirectoryWithoutId() throws IOException {
    cluster.close();
    NodeDirectories.assignClusterId(cluster.getDirectory(B), NEW_ID);
    List<Path> directories = List.of(cluster.getDirectory(A), cluster.getDirectory(B));

    Backups.exportDirectories(directories, file, new ExportOptions(NEW_ID, loss -> {}, text -> {}));

    assertThat(Backups.verifyBackup(file).clusterId()).isEqualTo(NEW_ID);
  }

  @Test
  void everyTruncatedDamagedOrExtendedFileIsRefused() throws IOException {
    cluster.writeText("bcdefghi");
    cluster.awaitResult(cluster.getNode(A).takeSnapshot());
    cluster.writeText("jk");
    cluster.close();
    exportNodes(A);
    byte[] original = Files.readAllBytes(file);
    List<byte[]> variants = new ArrayList<>(List.of(Arrays.copyOf(original, original.length + 1)));
    for (int offset = 0; offset < original.length; offset++) {
      byte[] damaged = original.clone();
      damaged[offset] ^= 1;
      variants.addAll(List.of(damaged, Arrays.copyOf(original, offset)));
    }
    Path badFile = directory.resolve("bad");
    Path node = directory.resolve("node");

    for (byte[] variant : variants) {
      Files.write(badFile, variant);
      assertThatThrownBy(() -> Backups.restoreBackup(badFile, NEW_ID, B, node, NEW_VOTERS))
          .isInstanceOf(CorruptStorageException.class);
    }
    assertThatThrownBy(() -> Backups.saveBackup(new ByteArrayInputStream(variants.get(1)), file))
        .isInstanceOf(CorruptStorageException.class);

    assertThat(node).doesNotExist();
    assertThat(file).hasBinaryContent(original);
  }

  @Test
  void backupNeverPublishesFileOfOverlappingCall() throws IOException {
    cluster.close();
    exportNodes(A);
    byte[] original = Files.readAllBytes(file);
    List<Path> temporaryFiles = new ArrayList<>();
    for (int callCount = 0; callCount < 2; callCount++) {
      // The first read of the last stream follows the creation of the temporary file.
      InputStream observer =
          new InputStream() {
            @Override
            public int read() throws IOException {
              TestFiles.listTree(directory).stream()
                  .filter(path -> path.toString().endsWith(".tmp"))
                  .forEach(temporaryFiles::add);
              Backups.saveBackup(new ByteArrayInputStream(original), file);
              return -1;
            }
          };
      InputStream backup =
          new SequenceInputStream(new ByteArrayInputStream(new byte[1 << 20]), observer);
      assertThatThrownBy(() -> Backups.saveBackup(backup, file)).isInstanceOf(IOException.class);
    }

    assertThat(temporaryFiles).hasSize(2).doesNotHaveDuplicates().noneMatch(Files::exists);
    assertThat(file).hasBinaryContent(original);
  }

  @Test
  void startDoesNotPreventRepetitionOfInterruptedRestore() throws IOException {
    cluster.close();
    exportNodes(A);
    try (TestCluster restored =
        new TestCluster(directory.resolve("new"), TestCluster.SETTINGS, 0, 0)) {
      Path node = restored.getDirectory(B);
      Backups.restoreBackup(file, NEW_ID, B, node, NEW_VOTERS);
      Files.move(node.resolve("hard-state"), node.resolve("format.tmp"));
      assertThat(restored.startNode(B).failure).hasMessageContaining("hard state is missing");
    }

    assertRestoredText("a");
  }

  @Test
  void restoreNeedsNewIdAndNeverReplacesHistory() throws IOException {
    cluster.close();
    NodeDirectories.assignClusterId(cluster.getDirectory(A), new UUID(5, 5));
    exportNodes(A);
    for (UUID usedId : List.of(new UUID(5, 5), RaftNode.NO_CLUSTER_ID)) {
      assertThatThrownBy(
              () -> Backups.restoreBackup(file, usedId, B, directory.resolve("node"), NEW_VOTERS))
          .hasMessageContaining("expected a new id");
    }
    Files.delete(cluster.getDirectory(C).resolve("hard-state"));
    for (int nodeId : new int[] {B, C}) {
      assertThatThrownBy(
              () ->
                  Backups.restoreBackup(
                      file, NEW_ID, nodeId, cluster.getDirectory(nodeId), NEW_VOTERS))
          .isInstanceOf(FileAlreadyExistsException.class);
    }
  }

  @Test
  void earlierClusterHasNoEffectOnTheRestoredOne() throws IOException {
    Backups.saveBackup(cluster.awaitResult(cluster.getNode(A).openBackup()), file);
    cluster.getNode(C).startElection();
    cluster.runFor(50);
    cluster.writeText("later");
    List<Message> oldMessages = cluster.findMessages(message -> message.receiverId() == B);
    cluster.close();
    try (TestCluster restored = startRestoredCluster()) {
      restored.deliverMessages(oldMessages);
      assertThat(restored.getMember(B).foreignMessageCount).isEqualTo(oldMessages.size());
      restored.writeText("b");
      restored.awaitText(B, "ab");
      restored.stopNode(B);
      TestFiles.replaceTree(cluster.getDirectory(B), restored.getDirectory(B));
      assertThat(restored.startNode(B).failure).hasMessageContaining("not to cluster " + NEW_ID);

      TestFiles.deleteTree(restored.getDirectory(B));
      restored.startNode(B);
      restored.deliverMessages(oldMessages);
      restored.waitUntilConfirmed(B);
      restored.awaitText(B, "ab");
    }
  }

  @Test
  void assignedIdIsKept() throws IOException {
    cluster.close();
    for (int nodeId = A; nodeId <= C; nodeId++) {
      NodeDirectories.assignClusterId(cluster.getDirectory(nodeId), NEW_ID);
    }
    assertThatThrownBy(
            () -> NodeDirectories.assignClusterId(cluster.getDirectory(A), new UUID(5, 5)))
        .hasMessageContaining("already belongs to cluster " + NEW_ID);
    cluster.clusterId = NEW_ID;
    IntStream.of(A, B, C).forEach(cluster::startNode);

    cluster.writeText("b");

    cluster.awaitText(C, "ab");
    assertThat(NodeDirectories.findClusterId(cluster.getDirectory(C))).isEqualTo(NEW_ID);
  }

  private DirectorySummary exportNodes(int... nodeIds) throws IOException {
    return Backups.exportDirectories(
        IntStream.of(nodeIds).mapToObj(cluster::getDirectory).toList(), file);
  }

  private TestCluster startRestoredCluster() throws IOException {
    TestCluster restored = new TestCluster(directory.resolve("new"), TestCluster.SETTINGS, 0, 0);
    restored.clusterId = NEW_ID;
    for (int nodeId : NEW_VOTERS.toArray()) {
      Backups.restoreBackup(file, NEW_ID, nodeId, restored.getDirectory(nodeId), NEW_VOTERS);
      assertThat(restored.startNode(nodeId).recoveredState.configuration())
          .isEqualTo(Configuration.ofVoters(NEW_VOTERS));
    }
    return restored;
  }

  private void assertRestoredText(String expectedText) throws IOException {
    try (TestCluster restored = startRestoredCluster()) {
      restored.writeText("!");
      restored.startNode(0);
      Configuration configuration =
          restored.awaitResult(restored.getNode(restored.awaitLeader()).addLearner(0));
      assertThat(configuration)
          .isEqualTo(Configuration.ofVoters(NEW_VOTERS).withLearners(NodeSet.of(0)));
      IntStream.of(0, 1, 3, 4).forEach(nodeId -> restored.awaitText(nodeId, expectedText + "!"));
    }
  }

  private static Map<Path, String> readTree(Path root) throws IOException {
    Map<Path, String> content = new TreeMap<>();
    for (Path path : TestFiles.listTree(root)) {
      String bytes =
          Files.isDirectory(path) ? "" : HexFormat.of().formatHex(Files.readAllBytes(path));
      content.put(path, Files.getLastModifiedTime(path) + bytes);
    }
    return content;
  }
}
