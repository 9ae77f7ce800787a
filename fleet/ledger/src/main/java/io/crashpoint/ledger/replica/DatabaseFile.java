package io.crashpoint.ledger.replica;

import io.crashpoint.raft.StateMachine;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CRC32C;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * The file of an open SQLite database, with a checksum of each page in memory. SQLite has none.
 *
 * <p>Only a checkpoint changes the file, so the checksums come from the write-ahead log. A page is
 * verified before it is overwritten, since SQLite may have copied its damage into another. So no
 * damage reaches a snapshot.
 *
 * <p>Closing any descriptor of the file releases SQLite's POSIX lock. So this is the only other
 * descriptor, and it is no channel, which an interrupt would close.
 */
final class DatabaseFile {
  /** Opening a database may change its header. */
  static final int SQLITE_HEADER_BYTES = 100;

  private static final int PAGE_SIZE_OFFSET = 16;
  private static final int VERIFIED_BYTES_PER_CALL = 4 << 20;

  private final Path path;
  private final RandomAccessFile file;
  private final int pageBytes;
  private final byte[] page;
  private final CRC32C initialChecksum = new CRC32C();

  /** By page index, which is SQLite's page number less one. */
  private int[] checksums;

  private int nextVerifiedIndex;
  private boolean snapshotOpen;
  private boolean closed;

  /** Takes the current content of {@code path} as intact. */
  DatabaseFile(Path path) throws IOException {
    this.path = path;
    file = new RandomAccessFile(path.toFile(), "r");
    file.seek(PAGE_SIZE_OFFSET);
    pageBytes = file.readUnsignedShort();
    page = new byte[pageBytes];
    checksums = new int[Math.toIntExact(file.length() / pageBytes)];
    for (int index = 0; index < checksums.length; index++) {
      checksums[index] = readPage(index, page);
      int offset = index == 0 ? SQLITE_HEADER_BYTES : 0;
      initialChecksum.update(page, offset, pageBytes - offset);
    }
  }

  /** Throws unless the constructor has read {@code expectedChecksum} after SQLite's header. */
  void verifyInitialContent(long expectedChecksum) throws SQLException {
    if (initialChecksum.getValue() != expectedChecksum) {
      throw createDamageError(path + " is damaged: it differs from the installed snapshot");
    }
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Returns the error that stops a replica. */
  static SQLException createDamageError(String description) {
    return new SQLiteException(
        description + "; a restart rebuilds this replica's ledger.db from its Raft log",
        SQLiteErrorCode.SQLITE_CORRUPT);
  }

  synchronized long getSize() {
    return (long) checksums.length * pageBytes;
  }

  /** A checkpoint must wait while this holds. */
  synchronized boolean isSnapshotOpen() {
    return snapshotOpen;
  }

  /** Expects the file to hold the commits of the write-ahead log, and returns their frame count. */
  synchronized int prepareCheckpoint() throws IOException, SQLException {
    WalCommits commits = WalCommits.readCommits(Path.of(path + "-wal"), pageBytes);
    if (commits.frameCount() == 0) {
      return 0;
    }
    for (int index = commits.pageCount(); index < checksums.length; index++) {
      verifyPage(index, page);
    }
    int[] newChecksums = Arrays.copyOf(checksums, commits.pageCount());
    if (newChecksums.length > checksums.length) {
      // SQLite never writes some pages, such as the one with its lock bytes.
      int emptyChecksum = computeChecksum(new byte[pageBytes], 0, pageBytes);
      Arrays.fill(newChecksums, checksums.length, newChecksums.length, emptyChecksum);
    }
    for (Map.Entry<Integer, Integer> written : commits.pageChecksums().entrySet()) {
      int index = written.getKey() - 1;
      if (index < newChecksums.length) {
        if (index < checksums.length) {
          verifyPage(index, page);
        }
        newChecksums[index] = written.getValue();
      }
    }
    checksums = newChecksums;
    return commits.frameCount();
  }

  /** Verifies the next {@link #VERIFIED_BYTES_PER_CALL} in turn. */
  synchronized void verifyNextPages() throws SQLException {
    int pageCount = Math.min(checksums.length, VERIFIED_BYTES_PER_CALL / pageBytes);
    for (int count = 0; count < pageCount; count++) {
      nextVerifiedIndex %= checksums.length;
      verifyPage(nextVerifiedIndex++, page);
    }
  }

  /** Returns {@code header} and then the verified pages. They end early after {@link #close}. */
  synchronized StateMachine.SnapshotSource openSnapshot(ByteBuffer header) {
    snapshotOpen = true;
    return new StateMachine.SnapshotSource() {
      private final byte[] content = new byte[pageBytes];
      private ByteBuffer unread = header;
      private int nextIndex;

      @Override
      public int readBytes(ByteBuffer buffer) throws IOException {
        if (!unread.hasRemaining()) {
          if (!readSnapshotPage(nextIndex++, content)) {
            return -1;
          }
          unread = ByteBuffer.wrap(content);
        }
        int byteCount = Math.min(unread.remaining(), buffer.remaining());
        buffer.put(unread.slice(unread.position(), byteCount));
        unread.position(unread.position() + byteCount);
        return byteCount;
      }
    };
  }

  private synchronized boolean readSnapshotPage(int index, byte[] content) throws IOException {
    if (closed || index >= checksums.length) {
      snapshotOpen = false;
      return false;
    }
    try {
      verifyPage(index, content);
      return true;
    } catch (SQLException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  private void verifyPage(int index, byte[] content) throws SQLException {
    String problem;
    try {
      if (readPage(index, content) == checksums[index]) {
        return;
      }
      problem = "its checksum differs";
    } catch (IOException exception) {
      problem = exception.toString();
    }
    throw createDamageError("page " + (index + 1) + " of " + path + " is damaged: " + problem);
  }

  /** Fills {@code content}, and returns its checksum. */
  private int readPage(int index, byte[] content) throws IOException {
    file.seek((long) index * pageBytes);
    file.readFully(content);
    return computeChecksum(content, 0, pageBytes);
  }

  /** Releases SQLite's lock too. */
  synchronized void close() throws IOException {
    closed = true;
    file.close();
  }
}
