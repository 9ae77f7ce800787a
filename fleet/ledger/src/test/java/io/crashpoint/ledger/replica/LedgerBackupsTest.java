package io.crashpoint.ledger.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.Ledger;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LedgerBackupsTest {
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

  private static void executeUpdate(ReplicatedDatabase database, String sql) {
    database.runTransaction(transaction -> transaction.executeUpdate(sql));
  }
}
