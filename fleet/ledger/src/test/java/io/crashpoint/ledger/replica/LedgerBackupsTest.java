package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.Ledger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LedgerBackupsTest {
  private static final byte[] LARGE_CONTENT = new byte[UpdateRecorder.MIN_FILE_BYTES];

  @TempDir private Path directory;

  @Test
  void refusesWorkingCopyOfReplicaAsLedger() throws Exception {
    String url;
    try (TestReplicas replicas = new TestReplicas(directory.resolve("source"), 1)) {
      replicas.getBackups().formatDirectories();
      Ledger.wrapDatabase(replicas.startMembers()).migrateSchema();
      url = Ledger.createSqliteUrl(replicas.getDirectory(0).resolve("state"));
    }
    try (TestReplicas imported = new TestReplicas(directory.resolve("imported"), 1)) {
      assertThatThrownBy(() -> imported.getBackups().importDatabase(url))
          .hasMessageContaining("pass the whole --state directory");
    }
    assertThatThrownBy(() -> Ledger.openUrl(url))
        .hasMessageContaining("pass the whole --state directory");
  }

  @Test
  @Tag("long")
  void restoresLogWhoseReplayOutlastsRequestTimeout() throws Exception {
    int rowCount = 0;
    Path source;
    try (TestReplicas replicas = new TestReplicas(directory.resolve("source"), 1)) {
      replicas.getBackups().formatDirectories();
      ReplicatedDatabase database = replicas.startMembers();
      executeUpdate(database, "CREATE TABLE item (total INTEGER)");
      long startNanos = System.nanoTime();
      long durationNanos = TimeUnit.SECONDS.toNanos(2 * ReplicatedDatabase.REQUEST_TIMEOUT_SECONDS);
      for (; System.nanoTime() - startNanos < durationNanos; rowCount++) {
        executeUpdate(
            database,
            "INSERT INTO item WITH RECURSIVE series (value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM series LIMIT 1000000) SELECT sum(value) FROM series");
      }
      source = replicas.getDirectory(0);
    }
    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 1)) {
      assertThat(restored.getBackups().restoreDirectories(List.of(source))).isEmpty();
      assertThat(TestReplicas.dumpRows(restored.startMembers())).hasSize(rowCount);
    }
  }

  /** A dangling link fails the open, as a damaged inode does. */
  @Test
  void restoreTakesUnopenableFileFromAnotherSource() throws Exception {
    List<Path> sources = createMajorityDirectories();
    Path file = sources.get(0).resolve("files").resolve(ArtifactTable.computeHash(LARGE_CONTENT));
    Files.delete(file);
    Files.createSymbolicLink(file, directory.resolve("missing"));

    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 1)) {
      restored.getBackups().restoreDirectories(sources);
      assertThat(TestReplicas.dumpRows(restored.startMembers()))
          .filteredOn(row -> row.startsWith("item"))
          .hasSize(2);
    }
  }

  @Test
  void restoreRefusesTruncatedLogUnlessTheLossIsAccepted() throws Exception {
    List<Path> sources = createMajorityDirectories();
    Path segment = sources.get(1).resolve("raft/log/0000000000000000001.log");
    byte[] bytes = Files.readAllBytes(segment);
    Files.write(segment, Arrays.copyOf(bytes, bytes.length - 1));

    try (TestReplicas restored = new TestReplicas(directory.resolve("restored"), 1)) {
      assertThatThrownBy(() -> restored.getBackups().restoreDirectories(sources))
          .hasMessageContaining("lacks its last 1 synced entries");
      restored.getBackups().restoreDirectories(sources, true);
      assertThat(TestReplicas.dumpRows(restored.startMembers()))
          .filteredOn(row -> row.startsWith("item"))
          .hasSizeLessThan(2);
    }
  }

  /**
   * Returns two stopped followers. Both have the file of item 1, and only the second has item 2.
   */
  private List<Path> createMajorityDirectories() throws Exception {
    try (TestReplicas replicas = new TestReplicas(directory.resolve("source"), 3)) {
      replicas.getBackups().formatDirectories();
      ReplicatedDatabase leader = replicas.startMembers();
      executeUpdate(leader, "CREATE TABLE item (id INTEGER, content BYTEA)");
      for (int memberId = 0; memberId < 3; memberId++) {
        replicas.waitUntilReady(memberId);
      }
      leader.runTransaction(
          transaction ->
              transaction.executeUpdate("INSERT INTO item VALUES (1, ?)", (Object) LARGE_CONTENT));
      List<Integer> followerIds = leader.getMembership().listPeerIds();
      replicas.stopMember(followerIds.get(0));
      executeUpdate(leader, "INSERT INTO item VALUES (2, NULL)");
      return followerIds.stream().map(replicas::getDirectory).toList();
    }
  }

  private static void executeUpdate(ReplicatedDatabase database, String sql) {
    database.runTransaction(transaction -> transaction.executeUpdate(sql));
  }
}
