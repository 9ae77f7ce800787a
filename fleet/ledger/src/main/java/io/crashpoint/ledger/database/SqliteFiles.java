package io.crashpoint.ledger.database;

import io.crashpoint.launcher.AtomicFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files of a SQLite database without opening it. SQLite itself would apply a journal or a
 * write-ahead log to the main file.
 */
public final class SqliteFiles {
  private static final String MAGIC = "SQLite format 3\0";

  /** The header's byte at this offset is 2 if the database has a write-ahead log. */
  private static final int WRITE_VERSION_OFFSET = 18;

  private static final String LOG_SUFFIX = "-wal";
  private static final String APPLIED_LOG_SUFFIX = "-wal-applied";
  private static final List<String> SUFFIXES = List.of("", "-journal", LOG_SUFFIX);
  private static final int MAX_COPY_ATTEMPT_COUNT = 3;

  private SqliteFiles() {}

  /** Returns the file that {@code url} names, or null if it is no SQLite URL. */
  public static @Nullable Path findFile(String url) {
    if (!url.startsWith(SqliteDatabase.URL_PREFIX)) {
      return null;
    }
    String location = url.substring(SqliteDatabase.URL_PREFIX.length()).replaceFirst("\\?.*", "");
    return Path.of(
        location.startsWith("file:")
            ? URLDecoder.decode(
                location.replaceFirst("^file:(//localhost)?", "").replace("+", "%2B"),
                StandardCharsets.UTF_8)
            : location);
  }

  public static boolean isDatabase(Path file) throws IOException {
    return readHeader(file).startsWith(MAGIC);
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code url} names a SQLite file whose write-ahead
   * log is absent. Nothing shows whether that log was applied and deleted, or left out of a copy.
   */
  public static void checkWriteAheadLog(String url) throws IOException {
    Path file = findFile(url);
    if (file == null || !Files.isRegularFile(file)) {
      return;
    }
    String header = readHeader(file);
    Path log = Path.of(file.toRealPath() + LOG_SUFFIX);
    if (header.length() > WRITE_VERSION_OFFSET
        && header.charAt(WRITE_VERSION_OFFSET) == 2
        && !Files.exists(log)
        && !Files.exists(Path.of(file.toRealPath() + APPLIED_LOG_SUFFIX))) {
      throw new IllegalArgumentException(
          log
              + " does not exist, and may hold the newest campaigns: copy all of ledger.db* again. If the original directory has no such file either, create an empty one");
    }
  }

  /**
   * Gives the database {@code file} a rollback journal. SQLite deletes a write-ahead log before it
   * changes the header. Meanwhile, a marker tells {@link #checkWriteAheadLog} that it was applied.
   */
  static void removeWriteAheadLog(Path file, Transaction statements)
      throws IOException, SQLException {
    Path marker = Path.of(file + APPLIED_LOG_SUFFIX);
    if (statements
        .queryFirst("PRAGMA journal_mode", row -> row.getString(1))
        .orElseThrow()
        .equals("wal")) {
      if (statements.queryFirst("PRAGMA wal_checkpoint(FULL)", row -> row.getInt(1)).orElseThrow()
          != 0) {
        throw new SQLException("another process uses " + file + LOG_SUFFIX);
      }
      Files.write(marker, new byte[0]);
      AtomicFiles.syncPath(marker.resolveSibling("."));
      try {
        statements.queryFirst("PRAGMA journal_mode = DELETE", row -> row.getString(1));
      } catch (SQLException failure) {
        if (Files.exists(Path.of(file + LOG_SUFFIX))) {
          Files.delete(marker);
        }
        throw failure;
      }
    }
    Files.deleteIfExists(marker);
  }

  private static String readHeader(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return new String(input.readNBytes(WRITE_VERSION_OFFSET + 1), StandardCharsets.ISO_8859_1);
    }
  }

  /** Copies {@code source} with its journal or write-ahead log, as they were at one instant. */
  public static void copyDatabase(Path source, Path target) throws IOException {
    Path realSource = source.toRealPath();
    for (int attempt = 0; attempt < MAX_COPY_ATTEMPT_COUNT; attempt++) {
      if (tryCopy(realSource, target)) {
        return;
      }
    }
    throw new IllegalArgumentException(
        source + " changes while it is copied; stop its coordinator first");
  }

  /** Returns whether each file is unchanged after all of them have been copied. */
  private static boolean tryCopy(Path source, Path target) throws IOException {
    for (String suffix : SUFFIXES) {
      Path copy = Path.of(target + suffix);
      // Files.copy of a path would also copy read-only permissions.
      try (InputStream input = Files.newInputStream(Path.of(source + suffix))) {
        Files.copy(input, copy, StandardCopyOption.REPLACE_EXISTING);
      } catch (NoSuchFileException absent) {
        Files.deleteIfExists(copy);
      }
    }
    for (String suffix : SUFFIXES) {
      Path original = Path.of(source + suffix);
      Path copy = Path.of(target + suffix);
      try {
        if ((Files.exists(original) || Files.exists(copy)) && Files.mismatch(original, copy) >= 0) {
          return false;
        }
      } catch (NoSuchFileException createdOrDeleted) {
        return false;
      }
    }
    return true;
  }

  /**
   * Locks the SQLite ledger {@code url} for this coordinator, until the result is closed. Returns
   * null for any other URL. SQLite's own lock cannot be taken from a process that is paused in a
   * transaction, so a second coordinator could stop the first.
   */
  public static @Nullable FileChannel lockLedger(String url) throws IOException {
    Path file = findFile(url);
    if (file == null) {
      return null;
    }
    FileChannel channel =
        FileChannel.open(
            Path.of((Files.exists(file) ? file.toRealPath() : file) + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IllegalArgumentException(
          file
              + " is in use by another coordinator; several coordinators need a replicated ledger or PostgreSQL");
    }
    return channel;
  }
}
