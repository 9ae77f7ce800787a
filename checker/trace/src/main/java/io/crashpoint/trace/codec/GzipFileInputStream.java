package io.crashpoint.trace.codec;

import java.io.FileInputStream;
import java.io.IOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Decompresses a file, and rejects the trailing bytes that {@link GZIPInputStream} ignores. */
final class GzipFileInputStream extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final FileInputStream file;

  /** The file offset after the last byte that was passed to the inflater. */
  private long inputEndOffset;

  GzipFileInputStream(FileInputStream file) throws IOException {
    super(file, 1 << 16);
    this.file = file;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    inputEndOffset = file.getChannel().position();
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int byteCount = super.read(bytes, offset, length);
    if (byteCount < 0) {
      requireZeroPadding(inputEndOffset - inf.getRemaining() + TRAILER_BYTES);
    }
    return byteCount;
  }

  /** A power loss may leave zero bytes after the last member. They hold no event. */
  private void requireZeroPadding(long startOffset) throws IOException {
    file.getChannel().position(startOffset);
    for (int byteCount = file.read(buf); byteCount >= 0; byteCount = file.read(buf)) {
      for (int index = 0; index < byteCount; index++) {
        if (buf[index] != 0) {
          throw new ZipException("the data at offset " + startOffset + " is not a gzip member");
        }
      }
    }
  }
}
