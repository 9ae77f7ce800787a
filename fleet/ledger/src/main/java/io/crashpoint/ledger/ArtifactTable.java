package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.GroupCommit;
import io.crashpoint.ledger.database.Transaction;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** Stores jars, snapshots and output files by the SHA-256 hash of their content. */
public final class ArtifactTable {
  /** Bounds the time for which a transaction of uploads delays the scheduler. */
  private static final int MAX_GROUP_BYTES = 2 << 20;

  /** What an artifact counts beside its content. */
  private static final int ROW_BYTES = 1 << 10;

  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final String NO_CAMPAIGN_ID = "";
  private static final String RETAIN_STATEMENT =
      "INSERT INTO campaign_artifact SELECT id, ? FROM campaign WHERE id = ? ON CONFLICT (campaign_id, hash) DO UPDATE SET hash = excluded.hash";

  private record Upload(String campaignId, String hash, byte[] content) {}

  private final Database database;
  private final GroupCommit<Upload> uploads = new GroupCommit<>(this::saveUploads, MAX_GROUP_BYTES);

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
    return saveArtifact(NO_CAMPAIGN_ID, content);
  }

  /**
   * Stores {@code content} for as long as the campaign {@code campaignId}, and returns its hash.
   */
  public String saveArtifact(String campaignId, byte[] content) {
    String hash = computeHash(content);
    database.stageValue(hash, content);
    // A value that the database refuses would fail the uploads of other clients.
    uploads.commitValue(
        new Upload(Transaction.sanitizeText(campaignId), hash, content),
        content.length + ROW_BYTES);
    return hash;
  }

  /** Locks the rows in the order of their hashes, so that two coordinators cannot deadlock. */
  private void saveUploads(List<Upload> group) {
    List<Upload> sorted = group.stream().sorted(Comparator.comparing(Upload::hash)).toList();
    database.runTransaction(
        transaction -> {
          long timeMillis = RetentionClock.readMillis(transaction);
          transaction.executeBatch(
              "INSERT INTO artifact VALUES (?, ?, ?) ON CONFLICT (hash) DO UPDATE SET uploaded_at = excluded.uploaded_at",
              sorted.stream()
                  .map(upload -> new Object[] {upload.hash(), upload.content(), timeMillis})
                  .toList());
          return transaction.executeBatch(
              RETAIN_STATEMENT,
              sorted.stream()
                  .map(upload -> new Object[] {upload.hash(), upload.campaignId()})
                  .toList());
        });
  }

  /** Has the effect of saving the artifact {@code hash} again; returns false if there is none. */
  public boolean renewArtifact(String hash) {
    return database.runTransaction(
        transaction ->
            transaction.executeUpdate(
                    "UPDATE artifact SET uploaded_at = " + RetentionClock.NOW + " WHERE hash = ?",
                    hash)
                > 0);
  }

  static int retainArtifact(Transaction transaction, String campaignId, String hash)
      throws SQLException {
    return transaction.executeUpdate(RETAIN_STATEMENT, hash, campaignId);
  }

  public Optional<byte[]> findArtifact(String hash) {
    Optional<byte[]> localContent = database.findLocalValue(hash);
    return localContent.isPresent()
        ? localContent
        : database.runTransaction(transaction -> findArtifact(transaction, hash));
  }

  private static Optional<byte[]> findArtifact(Transaction transaction, String hash)
      throws SQLException {
    return transaction.queryFirst(
        "SELECT content FROM artifact WHERE hash = ?", row -> row.getBytes(1), hash);
  }

  /**
   * Returns the contents of the first of {@code hashes}, from one transaction. The page ends before
   * an unknown hash, and once it has {@link #MAX_PAGE_BYTES}.
   */
  public List<byte[]> findArtifactPage(List<String> hashes) {
    hashes.forEach(ArtifactTable::checkHash);
    return database.runTransaction(
        transaction -> {
          List<byte[]> page = new ArrayList<>();
          long byteCount = 0;
          for (String hash : hashes) {
            Optional<byte[]> content =
                byteCount < MAX_PAGE_BYTES ? findArtifact(transaction, hash) : Optional.empty();
            if (content.isEmpty()) {
              break;
            }
            page.add(content.get());
            byteCount += content.get().length + ROW_BYTES;
          }
          return page;
        });
  }
}
