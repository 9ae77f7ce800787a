package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.message.Codec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The import of SQLite files. */
final class LedgerImportTest {
  @TempDir private Path sourceDirectory;
  @TempDir private Path targetDirectory;

  private void importLedger(Database target) throws IOException {
    LedgerImport.copyLedger(Ledger.createSqliteUrl(sourceDirectory), target, targetDirectory);
  }

  private Database openTarget() {
    return Database.openUrl(Ledger.createSqliteUrl(targetDirectory));
  }

  private Map<String, String> hashSourceFiles() throws IOException {
    Map<String, String> hashes = new TreeMap<>();
    for (String name : sourceDirectory.toFile().list()) {
      hashes.put(
          name, ArtifactTable.computeHash(Files.readAllBytes(sourceDirectory.resolve(name))));
    }
    return hashes;
  }

  /** The source has the files of a coordinator that was killed inside a transaction. */
  @ParameterizedTest
  @ValueSource(strings = {"WAL", "DELETE"})
  void importsCommitsAndChangesNoFileOfSource(String journalMode, @TempDir Path liveDirectory)
      throws Exception {
    String url = Ledger.createSqliteUrl(liveDirectory);
    Ledger.openUrl(url).close();
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = " + journalMode);
      statement.execute("PRAGMA cache_size = 1");
      statement.execute("INSERT INTO artifact VALUES ('committed', x'01', 0)");
      statement.execute("BEGIN");
      statement.execute("INSERT INTO artifact VALUES ('uncommitted', zeroblob(1000000), 0)");
      for (String name : liveDirectory.toFile().list()) {
        Files.copy(liveDirectory.resolve(name), sourceDirectory.resolve(name));
      }
    }
    Map<String, String> expectedHashes = hashSourceFiles();
    try (Database target = openTarget()) {
      importLedger(target);
      List<String> hashes =
          target.runTransaction(
              transaction ->
                  transaction.queryRows("SELECT hash FROM artifact", row -> row.getString(1)));
      assertThat(hashes).containsExactly("committed");
    }
    assertThat(hashSourceFiles()).hasSizeGreaterThan(1).isEqualTo(expectedHashes);
  }

  @Test
  void refusesFileWithoutItsWriteAheadLog() throws Exception {
    String url = Ledger.createSqliteUrl(sourceDirectory);
    Ledger.openUrl(url).close();
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = WAL");
    }
    try (Database target = openTarget()) {
      assertThatThrownBy(() -> importLedger(target))
          .hasMessageContaining("ledger.db-wal does not exist");

      Files.createFile(sourceDirectory.resolve("ledger.db-wal"));
      importLedger(target);
    }
  }

  @Test
  void refusesDamagedFileAndFileWithoutLedger() throws IOException {
    Path file = Files.createFile(sourceDirectory.resolve("ledger.db"));
    try (Database target = openTarget()) {
      assertThatThrownBy(() -> importLedger(target)).hasMessageContaining("holds no ledger");

      try (Ledger source = Ledger.openUrl(Ledger.createSqliteUrl(sourceDirectory))) {
        source.artifacts().saveArtifact(new byte[] {1});
      }
      // The row of the artifact then differs from its index entries.
      String content = Files.readString(file, StandardCharsets.ISO_8859_1);
      Files.writeString(
          file,
          content.replaceFirst(ArtifactTable.computeHash(new byte[] {1}), "0".repeat(64)),
          StandardCharsets.ISO_8859_1);
      assertThatThrownBy(() -> importLedger(target)).hasMessageContaining("is damaged");
    }
  }

  /** A replica holds a whole transaction in memory. */
  @Test
  void writesResultsOfOldReleaseInBoundedTransactions() throws IOException {
    byte[] results =
        Codec.encodeValue(List.of(Map.of("verdict", "PASS", "seed", "s".repeat(100_000))));
    int batchCount = 120;
    try (Database source = Database.openUrl(Ledger.createSqliteUrl(sourceDirectory))) {
      Schema.migrateDatabase(source, 2);
      source.runTransaction(
          transaction -> {
            transaction.executeUpdate(
                "INSERT INTO campaign (id, fingerprint, checker_id, target, run_count, priority, specification, state, created_at, time_limit_millis) VALUES ('a', '', '', '', 0, 0, x'00', 'FINISHED', 0, 0)");
            for (int runId = 0; runId < batchCount; runId++) {
              transaction.executeUpdate(
                  "INSERT INTO finished_batch VALUES ('a', 0, ?, 1, 0, 1, ?)", runId, results);
            }
            return true;
          });
    }
    try (Database target = openTarget()) {
      long[] maxChangeCount = {0};
      importLedger(
          new Database() {
            @Override
            public String getLockQuery() {
              return target.getLockQuery();
            }

            @Override
            public <T> T runTransaction(Work<T> work) {
              long previousCount = countResults(target);
              T value = target.runTransaction(work);
              maxChangeCount[0] = Math.max(maxChangeCount[0], countResults(target) - previousCount);
              return value;
            }

            @Override
            public void close() {}
          });
      assertThat(countResults(target)).isEqualTo(batchCount);
      assertThat(maxChangeCount[0]).isLessThan(batchCount / 4);
    }
  }

  private static long countResults(Database database) {
    return database.runTransaction(
        transaction ->
            transaction
                    .queryFirst(
                        "SELECT 1 FROM sqlite_schema WHERE name = 'finished_task'", row -> true)
                    .isEmpty()
                ? 0L
                : transaction
                    .queryFirst("SELECT count(*) FROM finished_task", row -> row.getLong(1))
                    .orElseThrow());
  }
}
