package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.database.LedgerException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deletes, truncates and flips each file of each replica. The rows stay equal in every case. */
@Tag("long")
final class DamagedReplicaTest {
  private static final int MEMBER_COUNT = 3;
  private static final int THREAD_COUNT = 12;

  /** The directory and the start of the name of each file that has content. */
  private static final List<String> FILE_PREFIXES =
      List.of(
          "files/",
          "raft/acknowledged-index",
          "raft/hard-state",
          "raft/log/",
          "raft/snapshot/",
          "state/ledger.db",
          "state/ledger.db-wal",
          "state/mirror.db",
          "state/mirror.db-wal");

  private enum Damage {
    DELETE,
    TRUNCATE,
    FLIP
  }

  /** {@code memberOffset} counts from the leader. */
  private record Case(int memberOffset, int fileIndex, Damage damage) {}

  private interface CaseRunner {
    void runCase(Case testCase, Path root) throws Exception;
  }

  @TempDir private Path directory;

  @Test
  void runningClusterSurvivesDamageAndReplacementOfTheOtherDisks() throws Exception {
    runAllCases(DamagedReplicaTest::damageRunningMember);
  }

  @Test
  void restoreFromMajorityIsCompleteOrRefused() throws Exception {
    runAllCases(DamagedReplicaTest::damageStoppedMember);
  }

  private static void damageRunningMember(Case testCase, Path root) throws Exception {
    Path archive = root.resolve("backup");
    List<String> expectedRows;
    try (TestReplicas replicas = startCluster(root)) {
      ReplicatedDatabase leader = replicas.waitForLeader();
      expectedRows = readRows(replicas);
      int damagedId = (leader.getMembership().memberId() + testCase.memberOffset()) % MEMBER_COUNT;
      damageFile(replicas.getDirectory(damagedId), testCase);
      replicas.getMember(damagedId).takeSnapshot().exceptionally(failure -> null).join();
      repairCluster(replicas);
      for (int offset = 1; offset < MEMBER_COUNT; offset++) {
        int memberId = (damagedId + offset) % MEMBER_COUNT;
        replicas.stopMember(memberId);
        PrivateDirectories.createEmptyDirectory(replicas.getDirectory(memberId));
        replicas.startMember(memberId);
        repairCluster(replicas);
      }
      TestReplicas.waitUntil(
          "a backup is saved",
          () -> {
            repairCluster(replicas);
            try (OutputStream output = Files.newOutputStream(archive)) {
              replicas.waitForLeader().writeBackup(output);
            }
            return true;
          });
    }
    try (TestReplicas restored = new TestReplicas(root.resolve("restored"), 1)) {
      restored.getBackups().restoreArchive(archive);
      assertThat(TestReplicas.dumpRows(restored.startMembers())).isEqualTo(expectedRows);
    }
  }

  /** The other source lags, so only the damaged one has the last transaction. */
  private static void damageStoppedMember(Case testCase, Path root) throws Exception {
    List<Path> sources;
    List<String> expectedRows;
    try (TestReplicas replicas = startCluster(root)) {
      ReplicatedDatabase leader = replicas.waitForLeader();
      int leaderId = leader.getMembership().memberId();
      int damagedId = (leaderId + testCase.memberOffset()) % MEMBER_COUNT;
      int laggingId = (leaderId + (testCase.memberOffset() == 1 ? 2 : 1)) % MEMBER_COUNT;
      replicas.stopMember(laggingId);
      insertItem(replicas, 4, 3000);
      expectedRows = readRows(replicas);
      replicas.stopMember(damagedId);
      // Closing a replica deletes SQLite's write-ahead log, which a kill would leave.
      for (String name : List.of("state/ledger.db-wal", "state/mirror.db-wal")) {
        Files.write(replicas.getDirectory(damagedId).resolve(name), new byte[100]);
      }
      damageFile(replicas.getDirectory(damagedId), testCase);
      sources = List.of(replicas.getDirectory(damagedId), replicas.getDirectory(laggingId));
    }
    try (TestReplicas restored = new TestReplicas(root.resolve("restored"), 1)) {
      try {
        restored.getBackups().restoreDirectories(sources);
      } catch (IOException | IllegalArgumentException refusal) {
        assertThat(refusal).hasMessageContaining(sources.get(0).toString());
        return;
      }
      assertThat(TestReplicas.dumpRows(restored.startMembers())).isEqualTo(expectedRows);
    }
  }

  /** Every member has a snapshot, a file, and a transaction after the snapshot. */
  private static TestReplicas startCluster(Path root) throws Exception {
    TestReplicas replicas = new TestReplicas(root.resolve("cluster"), MEMBER_COUNT);
    replicas.getBackups().formatDirectories();
    replicas.startMembers();
    executeUpdate(
        replicas, "CREATE TABLE IF NOT EXISTS item (id INTEGER PRIMARY KEY, content BYTEA)");
    insertItem(replicas, 1, 30_000);
    insertItem(replicas, 2, UpdateRecorder.MIN_FILE_BYTES);
    repairCluster(replicas);
    for (int memberId = 0; memberId < MEMBER_COUNT; memberId++) {
      replicas.getMember(memberId).takeSnapshot().join();
    }
    insertItem(replicas, 3, 3000);
    return replicas;
  }

  private static List<String> readRows(TestReplicas replicas) throws Exception {
    List<String> rows = new ArrayList<>();
    TestReplicas.waitUntil(
        "a leader lists the rows",
        () -> rows.addAll(TestReplicas.dumpRows(replicas.waitForLeader())));
    return rows;
  }

  private static void insertItem(TestReplicas replicas, int id, int byteCount) throws Exception {
    byte[] content = new byte[byteCount];
    new Random(id).nextBytes(content);
    executeUpdate(replicas, "INSERT OR REPLACE INTO item VALUES (?, ?)", id, content);
  }

  private static void executeUpdate(TestReplicas replicas, String sql, Object... parameters)
      throws Exception {
    TestReplicas.waitUntil(
        "the update commits",
        () ->
            replicas
                .waitForLeader()
                .runTransaction(transaction -> transaction.executeUpdate(sql, parameters) >= -1));
  }

  /** Acts as an operator: restarts a failed member, and empties one that fails again. */
  private static void repairCluster(TestReplicas replicas) throws Exception {
    boolean[] restarted = new boolean[MEMBER_COUNT];
    TestReplicas.waitUntil(
        "all members are ready",
        () -> {
          boolean ready = true;
          for (int memberId = 0; memberId < MEMBER_COUNT; memberId++) {
            ReplicatedDatabase member = replicas.getMember(memberId);
            ready &= synchronizeMember(member);
            if (member.getFailure().isDone()) {
              replicas.stopMember(memberId);
              if (restarted[memberId]) {
                PrivateDirectories.createEmptyDirectory(replicas.getDirectory(memberId));
              }
              restarted[memberId] = true;
              replicas.startMember(memberId);
            }
          }
          return ready;
        });
  }

  /** The first pass finds a damaged file, and the second fetches it. */
  private static boolean synchronizeMember(ReplicatedDatabase member) {
    try {
      member.synchronizeFiles();
      member.synchronizeFiles();
      return member.isReady();
    } catch (LedgerException exception) {
      return false;
    }
  }

  private static void damageFile(Path memberDirectory, Case testCase) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(memberDirectory)) {
      files =
          paths
              .filter(path -> Files.isRegularFile(path) && !path.endsWith("lock"))
              .sorted()
              .toList();
    }
    assertThat(files).hasSameSizeAs(FILE_PREFIXES);
    Path file = files.get(testCase.fileIndex());
    assertThat(memberDirectory.relativize(file).toString())
        .startsWith(FILE_PREFIXES.get(testCase.fileIndex()));
    long offset = Math.max(Files.size(file) / 2, Files.size(file) - 1000);
    switch (testCase.damage()) {
      case DELETE -> Files.delete(file);
      case FLIP -> DamagedStateTest.flipBit(file, offset);
      case TRUNCATE -> {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
          content.setLength(offset);
        }
      }
    }
  }

  /** The cases run concurrently, since they mostly wait for elections. */
  private void runAllCases(CaseRunner runner) throws Exception {
    List<Callable<Case>> tasks = new ArrayList<>();
    for (int memberOffset = 0; memberOffset < MEMBER_COUNT; memberOffset++) {
      for (int fileIndex = 0; fileIndex < FILE_PREFIXES.size(); fileIndex++) {
        for (Damage damage : Damage.values()) {
          Case testCase = new Case(memberOffset, fileIndex, damage);
          Path root = Files.createDirectory(directory.resolve("case-" + tasks.size()));
          tasks.add(
              () -> {
                try {
                  runner.runCase(testCase, root);
                  return testCase;
                } catch (Exception | AssertionError failure) {
                  throw new AssertionError(testCase + " failed", failure);
                }
              });
        }
      }
    }
    ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      for (Future<Case> result : executor.invokeAll(tasks)) {
        result.get();
      }
    } finally {
      executor.shutdown();
    }
  }
}
