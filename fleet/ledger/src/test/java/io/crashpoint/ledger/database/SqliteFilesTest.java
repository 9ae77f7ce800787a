package io.crashpoint.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ledger in the journal mode of the releases up to 0.3.0, whose write-ahead log is absent. */
final class SqliteFilesTest {
  @TempDir private Path directory;
  private Path file;
  private String url;

  @BeforeEach
  void createLedger() throws SQLException {
    file = directory.resolve("ledger.db");
    url = SqliteDatabase.URL_PREFIX + file;
    try (Connection connection = SqliteDatabase.openConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = WAL");
      statement.execute("CREATE TABLE item AS SELECT 7 AS id");
    }
    assertThatThrownBy(() -> SqliteFiles.checkWriteAheadLog(url))
        .hasMessageContaining("create an empty one");
  }

  @Test
  void opensAfterEmptyLogIsCreated() throws Exception {
    Files.createFile(directory.resolve("ledger.db-wal"));

    assertLedgerOpens();
  }

  @Test
  void opensAfterInterruptedConversion() throws Exception {
    // SQLite deletes the write-ahead log, and then cannot create its journal.
    Path journal = directory.resolve("ledger.db-journal");
    try (Connection connection = SqliteDatabase.openConnection(url)) {
      Transaction statements =
          SqliteDatabase.createTransaction(connection, Transaction.Interceptor.NONE);
      statements.queryFirst("SELECT id FROM item", row -> row.getInt(1));
      Files.createDirectory(journal);
      assertThatThrownBy(() -> SqliteFiles.removeWriteAheadLog(file, statements))
          .isInstanceOf(SQLException.class);
    }
    Files.delete(journal);
    assertThat(directory.resolve("ledger.db-wal")).doesNotExist();

    assertLedgerOpens();
  }

  private void assertLedgerOpens() throws Exception {
    SqliteFiles.checkWriteAheadLog(url);
    try (Database database = new SqliteDatabase(url)) {
      int id =
          database
              .runTransaction(
                  statements -> statements.queryFirst("SELECT id FROM item", row -> row.getInt(1)))
              .orElseThrow();
      assertThat(id).isEqualTo(7);
    }
    assertThat(directory.toFile().list()).containsExactly("ledger.db");
  }
}
