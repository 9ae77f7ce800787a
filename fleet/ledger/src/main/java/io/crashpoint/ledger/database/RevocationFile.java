package io.crashpoint.ledger.database;

import io.crashpoint.launcher.AtomicFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The revocations of a SQLite ledger, in a file beside it that is no part of its backup. The first
 * line is the identity in token_store, and each further line is the hash of a revoked token.
 */
public final class RevocationFile implements RestoreDetector {
  private final Path file;

  public RevocationFile(Path ledgerFile) {
    // The name must not match ledger.db*.
    file = ledgerFile.resolveSibling("revocations-of-" + ledgerFile.getFileName());
  }

  /**
   * Repeats the file's revocations. Revokes every token if the ledger belongs to another file, or
   * to one that is lost, and then returns false.
   */
  public boolean applyRevocations(Transaction transaction) throws SQLException {
    List<String> lines = readLines();
    Optional<String> identity =
        transaction.queryFirst("SELECT identity FROM token_store", row -> row.getString(1));
    if (identity.isPresent() && !identity.equals(lines.stream().findFirst())) {
      RestoreDetector.revokeAllTokens(transaction);
      return false;
    }
    transaction.executeBatch(
        "UPDATE token SET revoked = TRUE WHERE hash = ? AND NOT revoked",
        lines.stream().skip(1).map(hash -> new Object[] {hash}).toList());
    return true;
  }

  /** The file is durable before the transaction commits, so it never lacks a revocation. */
  @Override
  public void synchronizeTokens(Transaction transaction) throws SQLException {
    if (transaction.queryFirst("SELECT 1 FROM token LIMIT 1", row -> true).isEmpty()) {
      return;
    }
    List<String> oldLines = readLines();
    String identity =
        applyRevocations(transaction) && !oldLines.isEmpty()
            ? oldLines.get(0)
            : UUID.randomUUID().toString();
    transaction.executeUpdate("DELETE FROM token_store WHERE identity <> ?", identity);
    transaction.executeUpdate(
        "INSERT INTO token_store SELECT ? WHERE NOT EXISTS (SELECT 1 FROM token_store)", identity);
    // A later copy may hold tokens that this ledger lacks, so no line is dropped.
    Set<String> hashes = new TreeSet<>(oldLines.stream().skip(1).toList());
    hashes.addAll(
        transaction.queryRows("SELECT hash FROM token WHERE revoked", row -> row.getString(1)));
    List<String> lines = new ArrayList<>(List.of(identity));
    lines.addAll(hashes);
    if (!lines.equals(oldLines)) {
      try {
        AtomicFiles.replaceFile(file, String.join("\n", lines) + "\n");
      } catch (IOException exception) {
        throw new SQLException("cannot write " + file + ": " + exception, exception);
      }
    }
  }

  private List<String> readLines() throws SQLException {
    try {
      return Files.readAllLines(file, StandardCharsets.ISO_8859_1);
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (IOException exception) {
      throw new SQLException("cannot read " + file + ": " + exception, exception);
    }
  }
}
