package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.LedgerException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three replicas of one table. */
final class ReplicatedDatabaseTest {
  @TempDir private Path directory;
  private TestReplicas replicas;
  private ReplicatedDatabase leader;
  private int leaderId;
  private int followerId;
  private int otherFollowerId;

  @BeforeEach
  void startReplicas() throws Exception {
    replicas = new TestReplicas(directory.resolve("cluster"), 3);
    replicas.getBackups().formatDirectories();
    leader = replicas.startMembers();
    leaderId = leader.getMembership().memberId();
    followerId = (leaderId + 1) % 3;
    otherFollowerId = (leaderId + 2) % 3;
    executeUpdate(leader, "CREATE TABLE item (id INTEGER PRIMARY KEY, content BYTEA)");
    for (int memberId = 0; memberId < 3; memberId++) {
      replicas.waitUntilReady(memberId);
    }
  }

  @AfterEach
  void stopReplicas() {
    replicas.close();
  }

  private static byte[] createContent(int seed, int byteCount) {
    byte[] content = new byte[byteCount];
    new Random(seed).nextBytes(content);
    return content;
  }

  private static byte[] createLargeContent(int seed) {
    return createContent(seed, UpdateRecorder.MIN_FILE_BYTES);
  }

  private static void executeUpdate(Database database, String sql, Object... parameters) {
    database.runTransaction(transaction -> transaction.executeUpdate(sql, parameters));
  }

  /** Returns the hash of {@code content}. */
  private static String saveItem(Database database, int id, byte[] content) {
    executeUpdate(database, "INSERT OR REPLACE INTO item VALUES (?, ?)", id, content);
    return ArtifactTable.computeHash(content);
  }

  private static List<byte[]> listItems(Database database) {
    return database.runTransaction(
        transaction ->
            transaction.queryRows("SELECT content FROM item ORDER BY id", row -> row.getBytes(1)));
  }

  private boolean hasFile(int memberId, String hash) {
    return replicas.getMember(memberId).getFileReplicator().getFiles().hasFile(hash);
  }

  @Test
  void commitsNoRowWhoseFileOnlyMinorityHas() {
    replicas.fileFaultIds.addAll(List.of(followerId, otherFollowerId));
    assertThatThrownBy(() -> saveItem(leader, 1, createLargeContent(1)))
        .hasMessageContaining("no majority has stored the file");
    assertThat(listItems(leader)).isEmpty();

    replicas.fileFaultIds.remove(followerId);
    assertThat(hasFile(followerId, saveItem(leader, 1, createLargeContent(1)))).isTrue();
  }

  @Test
  void isolatedLeaderAnswersNoReadAndLosesItsOpenTransaction() throws Exception {
    assertThatThrownBy(
            () ->
                leader.runTransaction(
                    transaction -> {
                      replicas.isolatedIds.add(leaderId);
                      return transaction.executeUpdate("INSERT INTO item VALUES (1, x'01')");
                    }))
        .isInstanceOf(LedgerException.class);
    saveItem(replicas.waitForLeader(), 2, new byte[] {2});
    assertThatThrownBy(() -> listItems(leader)).isInstanceOf(LedgerException.class);

    // With the third member cut off, only the former leader can follow, and then succeed, this one.
    ReplicatedDatabase successor = replicas.waitForLeader();
    int successorId = successor.getMembership().memberId();
    replicas.isolatedIds.remove(leaderId);
    TestReplicas.waitUntil(
        "the former leader follows", () -> leader.getLeadership().leaderId() == successorId);
    replicas.isolatedIds.add(3 - leaderId - successorId);
    saveItem(successor, 3, new byte[] {3});
    replicas.stopMember(successorId);
    replicas.isolatedIds.clear();
    assertThat(replicas.waitForLeader()).isSameAs(leader);
    assertThat(listItems(leader)).containsExactly(new byte[] {2}, new byte[] {3});
  }

  @Test
  @Timeout(60)
  void isolatedLeaderStopsWaitingForItsFile() {
    assertThatThrownBy(
            () ->
                leader.runTransaction(
                    transaction -> {
                      replicas.isolatedIds.add(leaderId);
                      return transaction.executeUpdate(
                          "INSERT INTO item VALUES (1, ?)", (Object) createLargeContent(1));
                    }))
        .hasMessageContaining("the leader changed");
  }

  @Test
  void emptyReplicaIsNotReadyUntilItHoldsEveryNamedFile() throws Exception {
    String hash = saveItem(leader, 1, createLargeContent(1));
    leader.takeSnapshot().join();
    replicas.stopMember(followerId);
    PrivateDirectories.createEmptyDirectory(replicas.getDirectory(followerId));
    replicas.fileFaultIds.addAll(List.of(leaderId, otherFollowerId));
    replicas.startMembers();
    ReplicatedDatabase follower = replicas.getMember(followerId);
    TestReplicas.waitUntil(
        "the follower has the row, and misses its file",
        () -> {
          try {
            follower.synchronizeFiles();
            return false;
          } catch (LedgerException exception) {
            return exception.getMessage().contains("no peer has " + hash);
          }
        });
    TestReplicas.waitUntil("its log is confirmed", follower::isConfirmed);
    assertThat(follower.isReady()).isFalse();

    replicas.fileFaultIds.clear();
    replicas.waitUntilReady(followerId);
    assertThat(hasFile(followerId, hash)).isTrue();
  }

  /** Patroni and etcd both lose the later items here; see journal/replicated-ledger.md. */
  @Test
  void keepsCommitsWhenLeaderReturnsOnOldCopyBesideLaggingFollower() throws Exception {
    saveItem(leader, 1, createLargeContent(1));
    Path copy = directory.resolve("copy");
    Path original = replicas.getDirectory(leaderId);
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(original.relativize(path).toString()));
      }
    }
    replicas.isolatedIds.add(followerId);
    saveItem(leader, 2, createLargeContent(2));
    replicas.close();
    Files.delete(PrivateDirectories.createEmptyDirectory(original));
    Files.move(copy, original);
    replicas.isolatedIds.clear();

    assertThat(listItems(replicas.startMembers()))
        .containsExactly(createLargeContent(1), createLargeContent(2));
  }

  /** The first upload ends before its row, and the only other copy is then lost with a disk. */
  @Test
  void repeatedUploadReachesMajorityAgain() throws Exception {
    byte[] content = createLargeContent(1);
    String hash = ArtifactTable.computeHash(content);
    replicas.fileFaultIds.add(otherFollowerId);
    leader.stageValue(hash, content);
    replicas.stopMember(followerId);
    PrivateDirectories.createEmptyDirectory(replicas.getDirectory(followerId));
    replicas.startMembers();
    replicas.waitUntilReady(followerId);

    leader.stageValue(hash, content);
    saveItem(leader, 1, content);
    replicas.stopMember(leaderId);
    assertThat(listItems(replicas.waitForLeader())).containsExactly(content);
  }

  @Test
  void fileReachesMajorityIfDiskIsReplacedBeforeItsTransaction() throws Exception {
    byte[] content = createLargeContent(1);
    replicas.fileFaultIds.add(otherFollowerId);
    leader.stageValue(ArtifactTable.computeHash(content), content);
    replicas.stopMember(followerId);
    PrivateDirectories.createEmptyDirectory(replicas.getDirectory(followerId));
    replicas.startMembers();
    replicas.waitUntilReady(followerId);

    saveItem(leader, 1, content);
    replicas.stopMember(leaderId);
    assertThat(listItems(replicas.waitForLeader())).containsExactly(content);
  }

  @Test
  void startedMemberWaitsForCommandWhoseFileWasPushedBeforeItsStart() throws Exception {
    byte[] content = createLargeContent(1);
    long version = leader.queryVersion();
    leader
        .getFileReplicator()
        .replicateFiles(
            Map.of(ArtifactTable.computeHash(content), content), version, leader.getLeadership());

    assertThat(leader.admitMember()).isEqualTo(version + 1);
  }

  /** Reading a FIFO blocks until it has a writer. */
  @Test
  @Tag("long")
  void leaderWithBlockedFileStoreIsNotReadyAndTransfersLeadership() throws Exception {
    String hash = ArtifactTable.computeHash(new byte[0]);
    Path fifo = leader.getFileReplicator().getFiles().locateFile(hash);
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    CompletableFuture<?> blockedRead =
        CompletableFuture.supplyAsync(() -> leader.findLocalValue(hash));

    TestReplicas.waitUntil("another member leads", () -> replicas.waitForLeader() != leader);

    assertThat(leader.isReady()).isFalse();
    saveItem(replicas.waitForLeader(), 1, createLargeContent(1));
    replicas.waitForLeader().writeBackup(OutputStream.nullOutputStream());
    Files.newOutputStream(fifo).close();
    blockedRead.join();
    assertThat(leader.isReady()).isTrue();
  }

  @Test
  void damagedFileIsKeptUntilAnIntactCopyReplacesIt() throws Exception {
    String hash = saveItem(leader, 1, createLargeContent(1));
    Path file = leader.getFileReplicator().getFiles().locateFile(hash);
    Files.write(file, createLargeContent(2));
    replicas.fileFaultIds.addAll(List.of(followerId, otherFollowerId));

    assertThatThrownBy(() -> leader.writeBackup(OutputStream.nullOutputStream()))
        .hasMessageContaining(hash);
    assertThat(file).exists();
  }

  @Test
  void repeatedTransactionPushesItsFileAgain() throws Exception {
    String hash = saveItem(leader, 1, createLargeContent(1));
    Files.delete(replicas.getMember(followerId).getFileReplicator().getFiles().locateFile(hash));
    saveItem(leader, 2, createLargeContent(1));
    assertThat(hasFile(followerId, hash)).isTrue();
  }

  @Test
  void followerFailsIfItCannotWritePushedOrFetchedFile() throws Exception {
    for (int memberId : List.of(followerId, otherFollowerId)) {
      Files.delete(replicas.getDirectory(memberId).resolve("files/partial"));
    }
    assertThatThrownBy(() -> saveItem(leader, 1, createLargeContent(1)))
        .hasMessageContaining("no majority has stored the file");
    assertThat(replicas.getMember(followerId).getFailure()).isDone();
    assertThat(leader.getFailure()).isNotDone();

    replicas.stopMember(followerId);
    replicas.startMembers();
    replicas.waitUntilReady(followerId);
    Files.createDirectory(replicas.getDirectory(otherFollowerId).resolve("files/partial"));
    Files.delete(replicas.getDirectory(followerId).resolve("files/partial"));
    replicas.fileFaultIds.add(followerId);
    String hash = saveItem(leader, 1, createLargeContent(1));
    ReplicatedDatabase follower = replicas.getMember(followerId);
    assertThat(follower.getFailure()).isNotDone();
    assertThatThrownBy(() -> follower.getFileReplicator().loadFile(hash))
        .isInstanceOf(IOException.class);
    assertThat(follower.getFailure()).isDone();
  }

  @Test
  void interruptedOrWrongPushIsNoFailureOfFollower() throws Exception {
    ReplicatedDatabase follower = replicas.getMember(followerId);
    String hash = ArtifactTable.computeHash(createLargeContent(1));
    InputStream closedInput = InputStream.nullInputStream();
    closedInput.close();
    for (InputStream input : List.of(closedInput, InputStream.nullInputStream())) {
      assertThatThrownBy(() -> follower.getFileReplicator().receiveFile(hash, input, 0))
          .isInstanceOf(IOException.class);
    }
    assertThat(follower.getFailure()).isNotDone();
    assertThat(hasFile(followerId, hash)).isFalse();
  }

  /** An interrupted rsync leaves such a name, and a mount point has lost+found. */
  @Test
  void ignoresForeignNamesInFileDirectory() throws Exception {
    String hash = saveItem(leader, 1, createLargeContent(1));
    Path fileDirectory = replicas.getDirectory(leaderId).resolve("files");
    Files.createFile(fileDirectory.resolve("." + hash + ".Xq3zLm"));
    Files.createDirectory(fileDirectory.resolve("lost+found"));
    leader.writeBackup(OutputStream.nullOutputStream());
    leader
        .getFileReplicator()
        .deleteUnnamedFiles(new ReplicaState.NamedFiles(5_000, Set.of(hash)), 0);
    replicas.close();
    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 1)) {
      restored.getBackups().restoreDirectories(List.of(replicas.getDirectory(leaderId)));
      assertThat(listItems(restored.startMembers())).containsExactly(createLargeContent(1));
    }
  }

  @Test
  void fiveReplicasNeedThreeCopiesAndSurviveTwoLostDisks() throws Exception {
    try (TestReplicas cluster = new TestReplicas(directory.resolve("five"), 5)) {
      cluster.getBackups().formatDirectories();
      ReplicatedDatabase firstLeader = cluster.startMembers();
      executeUpdate(firstLeader, "CREATE TABLE item (id INTEGER PRIMARY KEY, content BYTEA)");
      for (int memberId = 0; memberId < 5; memberId++) {
        cluster.waitUntilReady(memberId);
      }
      List<Integer> peerIds = firstLeader.getMembership().listPeerIds();
      cluster.fileFaultIds.addAll(peerIds.subList(1, 4));
      assertThatThrownBy(() -> saveItem(firstLeader, 1, createLargeContent(1)))
          .hasMessageContaining("no majority has stored the file");
      cluster.fileFaultIds.remove(peerIds.get(1));
      saveItem(firstLeader, 2, createLargeContent(2));

      for (int memberId : List.of(firstLeader.getMembership().memberId(), peerIds.get(0))) {
        cluster.stopMember(memberId);
        PrivateDirectories.createEmptyDirectory(cluster.getDirectory(memberId));
      }
      assertThat(listItems(cluster.startMembers())).containsExactly(createLargeContent(2));
    }
  }

  @Test
  void replacesDamagedFile() throws Exception {
    String hash = saveItem(leader, 1, createLargeContent(1));
    Path file = leader.getFileReplicator().getFiles().locateFile(hash);
    Files.write(file, createLargeContent(2));
    assertThat(listItems(leader)).containsExactly(createLargeContent(1));
    assertThat(file).hasBinaryContent(createLargeContent(1));
  }

  @Test
  void repairsDamagedFileThatNothingReads() throws Exception {
    String hash = saveItem(leader, 1, createLargeContent(1));
    Path file = leader.getFileReplicator().getFiles().locateFile(hash);
    Files.write(file, createLargeContent(2));
    leader.synchronizeFiles();
    leader.synchronizeFiles();
    assertThat(file).hasBinaryContent(createLargeContent(1));
  }

  /** A link to a directory fails each read, as a bad sector does. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesUnreadableFile(boolean readByTransaction) throws Exception {
    String hash = saveItem(leader, 1, createLargeContent(1));
    Path file = leader.getFileReplicator().getFiles().locateFile(hash);
    Files.delete(file);
    Files.createSymbolicLink(file, directory);
    if (readByTransaction) {
      assertThat(listItems(leader)).containsExactly(createLargeContent(1));
    } else {
      leader.synchronizeFiles();
      leader.synchronizeFiles();
    }
    assertThat(file).hasBinaryContent(createLargeContent(1));
  }

  @Test
  void backupHoldsFileThatIsFoundDamagedMeanwhile() throws Exception {
    HashedFiles files = leader.getFileReplicator().getFiles();
    String damagedHash = saveItem(leader, 1, createLargeContent(1));
    Files.delete(files.locateFile(saveItem(leader, 2, createLargeContent(2))));
    Files.write(files.locateFile(damagedHash), new byte[1]);
    replicas.fetchListener = () -> assertThat(leader.findLocalValue(damagedHash)).isEmpty();
    Path archive = directory.resolve("backup");
    try (OutputStream output = Files.newOutputStream(archive)) {
      leader.writeBackup(output);
    }
    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 1)) {
      restored.getBackups().restoreArchive(archive);
      assertThat(listItems(restored.startMembers()))
          .containsExactly(createLargeContent(1), createLargeContent(2));
    }
  }

  @Test
  void replicatesTransactionBeyondSizeOfOneCommand() throws Exception {
    List<Object[]> rows =
        IntStream.range(0, 300)
            .mapToObj(id -> new Object[] {id, createContent(id, 60_000)})
            .toList();
    leader.runTransaction(
        transaction -> transaction.executeBatch("INSERT INTO item VALUES (?, ?)", rows));
    replicas.stopMember(leaderId);
    assertThat(listItems(replicas.waitForLeader()))
        .containsExactlyElementsOf(rows.stream().map(row -> (byte[]) row[1]).toList());
  }

  @Test
  void deletesFileOnlyOnceNoCommandCanNameIt() {
    String namedHash = saveItem(leader, 1, createLargeContent(1));
    String replacedHash = saveItem(leader, 2, createLargeContent(2));
    for (int count = 0; count <= FileReplicator.RETAINED_VERSION_COUNT; count++) {
      saveItem(leader, 2, new byte[0]);
    }
    String stagedHash = ArtifactTable.computeHash(createLargeContent(3));
    leader.stageValue(stagedHash, createLargeContent(3));
    saveItem(leader, 2, new byte[0]);
    leader.synchronizeFiles();
    assertThat(Stream.of(namedHash, replacedHash, stagedHash).map(hash -> hasFile(leaderId, hash)))
        .containsExactly(true, false, true);

    saveItem(leader, 2, createLargeContent(2));
    assertThat(hasFile(leaderId, replacedHash)).isTrue();
  }

  @Test
  void restoresBackupAndStoppedDirectoriesWithTheirFiles() throws Exception {
    saveItem(leader, 1, createLargeContent(1));
    Files.delete(
        leader
            .getFileReplicator()
            .getFiles()
            .locateFile(ArtifactTable.computeHash(createLargeContent(1))));
    Path archive = directory.resolve("backup");
    try (OutputStream output = Files.newOutputStream(archive)) {
      leader.writeBackup(output);
    }
    replicas.isolatedIds.add(followerId);
    saveItem(leader, 2, createLargeContent(2));
    replicas.close();

    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 1);
        TestReplicas exported = new TestReplicas(directory.resolve("exported"), 1)) {
      restored.getBackups().restoreArchive(archive);
      assertThat(listItems(restored.startMembers())).containsExactly(createLargeContent(1));
      exported
          .getBackups()
          .restoreDirectories(
              List.of(replicas.getDirectory(followerId), replicas.getDirectory(otherFollowerId)));
      assertThat(listItems(exported.startMembers()))
          .containsExactly(createLargeContent(1), createLargeContent(2));
    }
    byte[] bytes = Files.readAllBytes(archive);
    Files.write(archive, Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(() -> LedgerBackups.verifyArchive(archive))
        .hasMessageContaining("no complete backup");
    bytes[bytes.length / 2]++;
    Files.write(archive, bytes);
    assertThatThrownBy(() -> LedgerBackups.verifyArchive(archive))
        .hasMessageContaining("no complete backup");
  }
}
