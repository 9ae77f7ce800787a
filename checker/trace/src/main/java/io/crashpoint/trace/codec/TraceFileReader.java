package io.crashpoint.trace.codec;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Streams the records of one file. */
final class TraceFileReader implements Closeable {
  static final int MAX_LINE_BYTES = 64 << 20;

  private final Path file;
  private final LineCodec codec;
  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private final ByteArrayOutputStream pendingLine = new ByteArrayOutputStream();
  private int position;
  private int limit;
  private long lineNumber;
  private boolean endReached;
  private final CutLineTracker cutLines = new CutLineTracker();

  TraceFileReader(Path file) throws IOException {
    this.file = file;
    codec = Objects.requireNonNull(TraceEncoding.findEncoding(file)).createCodec();
    var stored = new FileInputStream(file.toFile());
    try {
      input =
          TraceEncoding.isCompressed(file) && Files.size(file) > 0
              ? new GzipFileInputStream(stored)
              : stored;
    } catch (IOException exception) {
      stored.close();
      throw new TraceFormatException(file + ":1", "invalid gzip header: " + exception);
    }
  }

  /**
   * Returns the next record, or null at the end. A cut line is skipped if it ends the file or an
   * incarnation; anywhere else it is damage, which is reported at the end of the file.
   */
  @Nullable TraceRecord readRecord() throws IOException {
    TraceFormatException cutLine = null;
    long cutLineCount = 0;
    long prefixCount = 0;
    TraceRecord record = null;
    for (byte[] line = readLine(); line != null; line = readLine()) {
      try {
        record = codec.decodeLine(line);
      } catch (IllegalArgumentException exception) {
        TraceFormatException error =
            cutLine == null ? createError(exception.getMessage()) : cutLine;
        if (!codec.isCutLine(line)) {
          throw error;
        }
        cutLine = error;
        cutLineCount++;
        prefixCount += codec.isRecordPrefix(line) ? 1 : 0;
      }
      if (record != null) {
        break;
      }
    }
    if (cutLine != null) {
      // No record counts the incarnations at the end of a file, and each may leave a prefix.
      cutLines.addCutLines(
          cutLine, record == null ? Math.max(1, cutLineCount - prefixCount) : cutLineCount);
    }
    if (record == null) {
      cutLines.finishFile();
      return null;
    }
    cutLines.addRecord(record);
    return DamageStopMigration.migrateRecord(record);
  }

  /** Returns the file and line of the last record. */
  String formatLocation() {
    return file + ":" + lineNumber;
  }

  TraceFormatException createError(@Nullable String reason) {
    return new TraceFormatException(formatLocation(), reason);
  }

  private byte @Nullable [] readLine() throws IOException {
    lineNumber++;
    pendingLine.reset();
    while (true) {
      int start = position;
      while (position < limit && buffer[position] != '\n') {
        position++;
      }
      pendingLine.write(buffer, start, position - start);
      if (pendingLine.size() > MAX_LINE_BYTES) {
        throw createError("line is longer than the limit of " + MAX_LINE_BYTES + " bytes");
      } else if (position < limit) {
        position++;
        return pendingLine.toByteArray();
      }
      position = 0;
      try {
        // A read after the end of a growing file would start in the middle of a line.
        limit = endReached ? 0 : input.readNBytes(buffer, 0, buffer.length);
        endReached = limit < buffer.length;
      } catch (EOFException | ZipException exception) {
        throw createError("truncated or damaged gzip data: " + exception);
      }
      if (limit == 0) {
        return pendingLine.size() == 0 ? null : pendingLine.toByteArray();
      }
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
