package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.GroupCommit;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.task.MergeResult;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Enumeration;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Stores jars, snapshots and output files by the SHA-256 hash of their content. */
public final class ArtifactTable {
  /** The size of each part but the last of a file that is too large for one request. */
  public static final int PART_BYTES = 32 << 20;

  /** Bounds the time for which a transaction of uploads delays the scheduler. */
  private static final int MAX_GROUP_BYTES = 2 << 20;

  /** What an artifact counts beside its content. */
  private static final int ROW_BYTES = 1 << 10;

  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** A coordinator's heap must exceed a merge result by this factor, since it holds copies. */
  private static final int MERGE_HEAP_FACTOR = 8;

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

  /**
   * Lets the hash of their concatenation name the artifacts {@code partHashes}, for as long as all
   * of them exist. Returns that hash.
   */
  public String joinParts(List<String> partHashes) {
    MessageDigest digest = createDigest();
    for (int index = 0; index < partHashes.size(); index++) {
      String partHash = checkHash(partHashes.get(index));
      byte[] part = findArtifact(partHash).orElseThrow(() -> createMissingException(partHash));
      // With one split for each content, a repetition cannot replace parts that a campaign retains.
      if (part.length == 0
          || part.length > PART_BYTES
          || (part.length < PART_BYTES && index < partHashes.size() - 1)) {
        throw new IllegalArgumentException(
            "part %s has %s bytes, expected %s, or fewer in the last part"
                .formatted(index, part.length, PART_BYTES));
      }
      digest.update(part);
    }
    String hash = HexFormat.of().formatHex(digest.digest());
    database.runTransaction(
        transaction ->
            transaction.executeBatch(
                "INSERT INTO artifact_part VALUES (?, ?, ?) ON CONFLICT (hash, part_index) DO UPDATE SET part_hash = excluded.part_hash",
                IntStream.range(0, partHashes.size())
                    .mapToObj(index -> new Object[] {hash, index, partHashes.get(index)})
                    .toList()));
    return hash;
  }

  /**
   * Returns the content of an artifact or of its parts, of which it holds one at a time.
   *
   * @param loader {@link #findArtifact(String)}, or a cache of it
   */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream needs an Enumeration.
  public Optional<InputStream> openArtifact(
      String hash, Function<String, Optional<byte[]>> loader) {
    Optional<byte[]> content = loader.apply(hash);
    if (content.isPresent()) {
      return content.map(ByteArrayInputStream::new);
    }
    Iterator<String> partHashes =
        database.runTransaction(transaction -> listParts(transaction, hash)).iterator();
    if (!partHashes.hasNext()) {
      return Optional.empty();
    }
    return Optional.of(
        new SequenceInputStream(
            new Enumeration<InputStream>() {
              @Override
              public boolean hasMoreElements() {
                return partHashes.hasNext();
              }

              @Override
              public InputStream nextElement() {
                String partHash = partHashes.next();
                return new ByteArrayInputStream(
                    loader.apply(partHash).orElseThrow(() -> createMissingException(partHash)));
              }
            }));
  }

  private static List<String> listParts(Transaction transaction, String hash) throws SQLException {
    return transaction.queryRows(
        "SELECT part_hash FROM artifact_part WHERE hash = ? ORDER BY part_index",
        row -> row.getString(1),
        hash);
  }

  private static IllegalArgumentException createMissingException(String hash) {
    return new IllegalArgumentException(
        "the ledger lacks the artifact " + hash + "; submit the campaign again");
  }

  /** Like {@link #retainArtifact}, also for the parts of {@code hash}; throws if one is missing. */
  static void retainSubmittedArtifact(Transaction transaction, String campaignId, String hash)
      throws SQLException {
    List<String> partHashes = listParts(transaction, hash);
    for (String storedHash : partHashes.isEmpty() ? List.of(hash) : partHashes) {
      if (transaction
          .queryFirst("SELECT 1 FROM artifact WHERE hash = ?", row -> true, storedHash)
          .isEmpty()) {
        throw createMissingException(storedHash);
      }
      retainArtifact(transaction, campaignId, storedHash);
    }
  }

  static int retainArtifact(Transaction transaction, String campaignId, String hash)
      throws SQLException {
    return transaction.executeUpdate(RETAIN_STATEMENT, hash, campaignId);
  }

  /**
   * Returns the merge result in {@link Completion#mergePartHashes}. Throws {@link
   * IllegalArgumentException} if a part is missing, or if the result is malformed or too large.
   */
  static MergeResult readMergeParts(Transaction transaction, List<String> hashes)
      throws SQLException {
    long maxBytes = (long) hashes.size() * Completion.MERGE_PART_BYTES;
    long requiredHeapBytes = MERGE_HEAP_FACTOR * (maxBytes - Completion.MERGE_PART_BYTES);
    if (requiredHeapBytes > Runtime.getRuntime().maxMemory() || maxBytes >= Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "its result has up to %s MiB; give each coordinator a heap of over %s MiB"
              .formatted(maxBytes >> 20, requiredHeapBytes >> 20));
    }
    ByteBuffer encoded = ByteBuffer.allocate((int) maxBytes);
    for (String hash : hashes) {
      encoded.put(
          findArtifact(transaction, hash)
              .filter(part -> part.length <= Completion.MERGE_PART_BYTES)
              .orElseThrow(
                  () -> new IllegalArgumentException("the ledger lacks its part " + hash)));
    }
    // The decoder ignores the bytes after the value.
    MergeResult merge = Codec.decodeValue(encoded.array(), MergeResult.class);
    try {
      Completion.checkMerge(merge);
    } catch (NullPointerException exception) {
      throw new IllegalArgumentException("malformed MergeResult: " + exception, exception);
    }
    return merge;
  }

  /** Deletes the artifacts {@code hashes} of one campaign, except those that another retains. */
  static void deleteArtifacts(Transaction transaction, String campaignId, List<String> hashes)
      throws SQLException {
    transaction.executeBatch(
        "DELETE FROM campaign_artifact WHERE campaign_id = ? AND hash = ?",
        hashes.stream().map(hash -> new Object[] {campaignId, hash}).toList());
    transaction.executeBatch(
        "DELETE FROM artifact WHERE hash = ? AND NOT EXISTS (SELECT 1 FROM campaign_artifact WHERE hash = artifact.hash)",
        hashes.stream().map(hash -> new Object[] {hash}).toList());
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
   * an unknown hash or one of parts, and once it has {@link #MAX_PAGE_BYTES}.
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
