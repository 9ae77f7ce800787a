package io.crashpoint.trace.codec;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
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
  private @Nullable TraceRecord previous;

  TraceFileReader(Path file) throws IOException {
    this.file = file;
    codec = Objects.requireNonNull(TraceEncoding.findEncoding(file)).createCodec();
    InputStream stored = Files.newInputStream(file);
    try {
      input = TraceEncoding.isCompressed(file) ? new GZIPInputStream(stored) : stored;
    } catch (IOException exception) {
      stored.close();
      throw new TraceFormatException(file + ":1", "invalid gzip header: " + exception);
    }
  }

  /**
   * Returns the next record, or null at the end. A cut line is skipped if it ends the file or an
   * incarnation; anywhere else it is damage.
   */
  @Nullable TraceRecord readRecord() throws IOException {
    TraceFormatException cutLine = null;
    for (byte[] line = readLine(); line != null; line = readLine()) {
      TraceRecord record = null;
      try {
        record = codec.decodeLine(line);
      } catch (IllegalArgumentException exception) {
        // Cut lines in a row need a start each that recorded nothing else; a damaged file is
        // likelier.
        if (cutLine != null || !codec.isCutLine(line)) {
          throw cutLine == null ? createError(exception.getMessage()) : cutLine;
        }
        cutLine = createError(exception.getMessage());
      }
      if (record != null) {
        if (cutLine != null
            && (previous == null
                ? record.incarnation() == 1
                : record.incarnation() <= previous.incarnation())) {
          throw cutLine;
        }
        previous = record;
        return record;
      }
    }
    return null;
  }

  TraceFormatException createError(@Nullable String reason) {
    return new TraceFormatException(file + ":" + lineNumber, reason);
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
        limit = input.readNBytes(buffer, 0, buffer.length);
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
