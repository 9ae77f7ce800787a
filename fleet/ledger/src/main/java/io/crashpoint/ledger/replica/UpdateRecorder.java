package io.crashpoint.ledger.replica;

import io.crashpoint.ledger.ArtifactTable;
import io.crashpoint.ledger.database.Transaction;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records the updates of one transaction of the leader. It replaces each large value by the name of
 * a file. SQLite stores that name as text in the BYTEA column, whose other values are blobs.
 */
final class UpdateRecorder implements Transaction.Interceptor {
  static final int MIN_FILE_BYTES = 64 << 10;

  /** Keeps a name from looking like a number, which SQLite would convert. */
  static final String NAME_PREFIX = "file:";

  final List<ReplicaCommand.Update> updates = new ArrayList<>();
  final Map<String, byte[]> newFiles = new HashMap<>();
  private final FileReplicator files;

  UpdateRecorder(FileReplicator files) {
    this.files = files;
  }

  @Override
  public List<Object[]> interceptUpdate(String sql, List<Object[]> rows) {
    List<Object[]> convertedRows =
        rows.stream().map(row -> Arrays.stream(row).map(this::convertValue).toArray()).toList();
    if (!sql.startsWith("SELECT")) {
      updates.add(new ReplicaCommand.Update(sql, convertedRows));
    }
    return ValueChecksums.addChecksums(convertedRows);
  }

  private @Nullable Object convertValue(@Nullable Object value) {
    if (value instanceof byte[] content && content.length >= MIN_FILE_BYTES) {
      String hash = ArtifactTable.computeHash(content);
      newFiles.put(hash, content);
      return NAME_PREFIX + hash;
    }
    // The driver and the command's encoding would replace an unpaired surrogate differently.
    return value instanceof String text
        ? new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8)
        : value;
  }

  /** Returns the hash in the stored {@code name} of a file. */
  static String parseName(String name) throws SQLException {
    String hash = name.startsWith(NAME_PREFIX) ? name.substring(NAME_PREFIX.length()) : "";
    if (!ArtifactTable.isHash(hash)) {
      throw DatabaseFile.createDamageError("a stored name of a file is damaged");
    }
    return hash;
  }

  @Override
  public byte[] readBytes(ResultSet results, int column) throws SQLException {
    Object value = results.getObject(column);
    if (!(value instanceof String name)) {
      return value instanceof byte[] stored
          ? ValueChecksums.removeChecksum(stored)
          : results.getBytes(column);
    }
    String hash = parseName(name);
    try {
      byte[] content = newFiles.get(hash);
      return content != null ? content : files.loadFile(hash);
    } catch (IOException exception) {
      throw new SQLException("cannot read the file " + hash, exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while reading the file " + hash, exception);
    }
  }
}
