package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of a SQLite ledger. */
final class LedgerFileTest {
  @TempDir private Path directory;

  @Test
  void restrictsExistingFiles() throws IOException {
    try (Ledger first = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      first.campaigns().markReported("none");
      Files.setPosixFilePermissions(
          directory.resolve("ledger.db"), PosixFilePermissions.fromString("rw-r--r--"));
      Ledger.openUrl(Ledger.createSqliteUrl(directory)).close();
      assertFilesArePrivate(first);
    }
  }

  /** A killed coordinator of release 0.3.0 leaves these three files. */
  @Test
  void leavesNoReadableWriteAheadLog(@TempDir Path sourceDirectory) throws Exception {
    try (Connection connection =
            DriverManager.getConnection(Ledger.createSqliteUrl(sourceDirectory));
        Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = WAL");
      statement.execute("CREATE TABLE committed AS SELECT 7");
      for (String name : List.of("ledger.db", "ledger.db-wal", "ledger.db-shm")) {
        Files.setPosixFilePermissions(
            Files.copy(sourceDirectory.resolve(name), directory.resolve(name)),
            PosixFilePermissions.fromString("rw-r--r--"));
      }
    }
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      assertFilesArePrivate(ledger);
      assertThat(directory.toFile().list()).containsExactly("ledger.db");
      List<Integer> values =
          ledger
              .database()
              .runTransaction(
                  transaction ->
                      transaction.queryRows("SELECT * FROM committed", row -> row.getInt(1)));
      assertThat(values).containsExactly(7);
    }
  }

  @Test
  void createsFilesThatOnlyOwnerCanRead() throws IOException {
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      ledger.campaigns().markReported("none");
      assertFilesArePrivate(ledger);
    }
  }

  @Test
  void keepsEveryCommitInOneFile(@TempDir Path copyDirectory) throws IOException {
    String hash;
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      hash = ledger.artifacts().saveArtifact(new byte[] {1});
      Files.copy(directory.resolve("ledger.db"), copyDirectory.resolve("ledger.db"));
    }
    try (Ledger copy = Ledger.openUrl(Ledger.createSqliteUrl(copyDirectory))) {
      assertThat(copy.artifacts().findArtifact(hash)).isPresent();
    }
  }

  @Test
  void rollsBackAfterFailedQuery() {
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      String hash = ledger.artifacts().saveArtifact(new byte[] {1});
      assertThatThrownBy(
              () ->
                  ledger
                      .database()
                      .runTransaction(
                          transaction -> {
                            transaction.executeUpdate("DELETE FROM artifact");
                            return transaction.queryRows("SELECT 1 FROM absent", row -> 1);
                          }))
          .hasMessageContaining("no such table");
      assertThat(ledger.artifacts().findArtifact(hash)).isPresent();
    }
  }

  /** A migration is one transaction that copies every result. */
  @Test
  void storesLargeTransactionOnlyOnce() {
    int byteCount = 8 << 20;
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      ledger.artifacts().saveArtifact(new byte[byteCount]);
      assertThat(Arrays.stream(directory.toFile().listFiles()).mapToLong(File::length).sum())
          .isLessThan(byteCount * 11L / 10);
    }
  }

  /** The journal exists only during a transaction that writes. */
  private void assertFilesArePrivate(Ledger ledger) {
    ledger
        .database()
        .runTransaction(
            transaction -> {
              transaction.executeUpdate("CREATE TABLE probe (id INTEGER)");
              return assertThat(List.of("ledger.db", "ledger.db-journal"))
                  .allSatisfy(
                      name ->
                          assertThat(
                                  PosixFilePermissions.toString(
                                      Files.getPosixFilePermissions(directory.resolve(name))))
                              .isEqualTo("rw-------"));
            });
  }
}
