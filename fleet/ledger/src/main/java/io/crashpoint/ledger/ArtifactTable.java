package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.Optional;

/** Stores jars, snapshots and output files by the SHA-256 hash of their content. */
public final class ArtifactTable {
  private final Database database;

  ArtifactTable(Database database) {
    this.database = database;
  }

  public static boolean isHash(String text) {
    return text.matches("[0-9a-f]{64}");
  }

  /** Returns {@code hash}; throws {@link IllegalArgumentException} unless it is safe in a path. */
  public static String checkHash(String hash) {
    if (!isHash(hash)) {
      throw new IllegalArgumentException(
          "artifact hash '" + hash + "' is not 64 lowercase hexadecimal digits");
    }
    return hash;
  }

  public static String computeHash(byte[] content) {
    return HexFormat.of().formatHex(createDigest().digest(content));
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Stores {@code content} and returns its hash. */
  public String saveArtifact(byte[] content) {
    String hash = computeHash(content);
    database.stageValue(hash, content);
    database.runTransaction(
        transaction ->
            transaction.executeUpdate(
                "INSERT INTO artifact VALUES (?, ?, ?) ON CONFLICT (hash) DO UPDATE SET uploaded_at = excluded.uploaded_at",
                hash,
                content,
                transaction.getTimeMillis()));
    return hash;
  }

  /**
   * Stores {@code content} for as long as the campaign {@code campaignId}, and returns its hash.
   */
  public String saveArtifact(String campaignId, byte[] content) {
    String hash = saveArtifact(content);
    database.runTransaction(transaction -> retainArtifact(transaction, campaignId, hash));
    return hash;
  }

  /** Has the effect of saving the artifact {@code hash} again; returns false if there is none. */
  public boolean renewArtifact(String hash) {
    return database.runTransaction(
        transaction ->
            transaction.executeUpdate(
                    "UPDATE artifact SET uploaded_at = ? WHERE hash = ?",
                    transaction.getTimeMillis(),
                    hash)
                > 0);
  }

  static int retainArtifact(Transaction transaction, String campaignId, String hash)
      throws SQLException {
    return transaction.executeUpdate(
        "INSERT INTO campaign_artifact SELECT id, ? FROM campaign WHERE id = ? ON CONFLICT (campaign_id, hash) DO UPDATE SET hash = excluded.hash",
        hash,
        campaignId);
  }

  public Optional<byte[]> findArtifact(String hash) {
    Optional<byte[]> localContent = database.findLocalValue(hash);
    return localContent.isPresent()
        ? localContent
        : database.runTransaction(
            transaction ->
                transaction.queryFirst(
                    "SELECT content FROM artifact WHERE hash = ?", row -> row.getBytes(1), hash));
  }
}
