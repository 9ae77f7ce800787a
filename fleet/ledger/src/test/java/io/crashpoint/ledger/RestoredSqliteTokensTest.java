package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.TeamToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The copy of a SQLite ledger has two valid tokens. The original has since revoked one. */
final class RestoredSqliteTokensTest {
  private static final String KEPT_HASH = TeamTable.computeHash("kept");
  private static final String REVOKED_HASH = TeamTable.computeHash("revoked");

  @TempDir private Path directory;
  @TempDir private Path copyDirectory;
  @TempDir private Path importDirectory;

  @BeforeEach
  void revokeTokenAfterCopy() throws IOException {
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      ledger.teams().createToken(new TeamToken.Request(KEPT_HASH, "payments", false));
      TeamToken token =
          ledger.teams().createToken(new TeamToken.Request(REVOKED_HASH, "payments", false));
      copyLedger(directory, copyDirectory);
      ledger.teams().revokeToken(token.getId());
    }
  }

  @Test
  void restoreInPlaceRepeatsRevocation() throws IOException {
    assertThat(listValidHashes(directory)).containsExactly(KEPT_HASH);
    copyLedger(copyDirectory, directory);
    assertThat(importValidHashes(directory)).containsExactly(KEPT_HASH);
    assertThat(listValidHashes(directory)).containsExactly(KEPT_HASH);
  }

  @Test
  void restoreElsewhereRevokesAllTokensOnce() throws IOException {
    assertThat(importValidHashes(copyDirectory)).isEmpty();
    assertThat(listValidHashes(copyDirectory)).isEmpty();

    String newHash = TeamTable.computeHash("new");
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(copyDirectory))) {
      ledger.teams().createToken(new TeamToken.Request(newHash, "payments", false));
    }
    assertThat(listValidHashes(copyDirectory)).containsExactly(newHash);

    // The first machine knows no revocation of the second.
    copyLedger(copyDirectory, directory);
    assertThat(listValidHashes(directory)).isEmpty();
  }

  @Test
  void upgradeKeepsTokens() {
    try (Database database = Database.openUrl(Ledger.createSqliteUrl(importDirectory))) {
      Schema.migrateDatabase(database, 8);
      database.runTransaction(
          transaction ->
              transaction.executeUpdate(
                  "INSERT INTO token VALUES (?, 'operator', FALSE, FALSE, 0)", KEPT_HASH));
    }
    assertThat(listValidHashes(importDirectory)).containsExactly(KEPT_HASH);
    assertThat(listValidHashes(importDirectory)).containsExactly(KEPT_HASH);
  }

  private static void copyLedger(Path source, Path target) throws IOException {
    Files.copy(
        source.resolve("ledger.db"),
        target.resolve("ledger.db"),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private static List<String> listValidHashes(Path ledgerDirectory) {
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(ledgerDirectory))) {
      return ledger.database().runTransaction(RestoredSqliteTokensTest::queryValidHashes);
    }
  }

  private List<String> importValidHashes(Path source) throws IOException {
    try (Database target = Database.openUrl(Ledger.createSqliteUrl(importDirectory))) {
      LedgerImport.copyLedger(Ledger.createSqliteUrl(source), target, importDirectory);
      return target.runTransaction(RestoredSqliteTokensTest::queryValidHashes);
    }
  }

  private static List<String> queryValidHashes(Transaction transaction) throws SQLException {
    return transaction.queryRows(
        "SELECT hash FROM token WHERE NOT revoked", row -> row.getString(1));
  }
}
