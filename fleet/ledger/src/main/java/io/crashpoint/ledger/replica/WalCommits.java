package io.crashpoint.ledger.replica;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The intact, committed frames of a SQLite write-ahead log. SQLite writes a checksum into each, but
 * verifies it only in a recovery. See sqlite.org/fileformat.html, section 4.
 *
 * <pre>
 * header: magic, version, page size, checkpoint number, two salts, two checksum words
 * frame:  page number, page count if it commits or else 0, two salts, two checksum words, page
 * </pre>
 *
 * @param pageCount the size of the database after the last commit
 * @param pageChecksums the {@link DatabaseFile#computeChecksum} of each page, by its number
 */
record WalCommits(int frameCount, int pageCount, Map<Integer, Integer> pageChecksums) {
  private static final int HEADER_BYTES = 32;
  private static final int HEADER_SALT_OFFSET = 16;
  private static final int HEADER_CHECKSUM_OFFSET = 24;
  private static final int FRAME_HEADER_BYTES = 24;
  private static final int FRAME_SALT_OFFSET = 8;
  private static final int FRAME_CHECKSUM_OFFSET = 16;

  /** Stops at the first frame that is damaged, or remains from before the last checkpoint. */
  static WalCommits readCommits(Path path, int pageBytes) throws IOException {
    Map<Integer, Integer> committedPages = new HashMap<>();
    WalCommits commits = new WalCommits(0, 0, committedPages);
    try (InputStream input =
        new BufferedInputStream(new FileInputStream(path.toFile()), 64 << 10)) {
      ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
      if (header.limit() < HEADER_BYTES) {
        return commits;
      }
      ByteOrder order = header.getInt(0) % 2 == 0 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN;
      long checksum = extendChecksum(0, header.slice(0, HEADER_CHECKSUM_OFFSET).order(order));
      Map<Integer, Integer> openPages = new HashMap<>();
      ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + pageBytes);
      for (int count = 1;
          input.readNBytes(frame.array(), 0, frame.limit()) == frame.limit();
          count++) {
        checksum = extendChecksum(checksum, frame.slice(0, FRAME_SALT_OFFSET).order(order));
        checksum =
            extendChecksum(checksum, frame.slice(FRAME_HEADER_BYTES, pageBytes).order(order));
        if (frame.getLong(FRAME_SALT_OFFSET) != header.getLong(HEADER_SALT_OFFSET)
            || frame.getLong(FRAME_CHECKSUM_OFFSET) != checksum) {
          break;
        }
        openPages.put(
            frame.getInt(0),
            DatabaseFile.computeChecksum(frame.array(), FRAME_HEADER_BYTES, pageBytes));
        int pageCount = frame.getInt(Integer.BYTES);
        if (pageCount != 0) {
          committedPages.putAll(openPages);
          openPages.clear();
          commits = new WalCommits(count, pageCount, committedPages);
        }
      }
    }
    return commits;
  }

  /** SQLite's cumulative checksum, with its first word in the high half. */
  private static long extendChecksum(long checksum, ByteBuffer words) {
    int first = (int) (checksum >>> Integer.SIZE);
    int second = (int) checksum;
    while (words.hasRemaining()) {
      first += words.getInt() + second;
      second += words.getInt() + first;
    }
    return ((long) first << Integer.SIZE) | Integer.toUnsignedLong(second);
  }
}
