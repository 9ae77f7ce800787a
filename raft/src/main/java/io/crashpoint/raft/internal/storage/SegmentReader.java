package io.crashpoint.raft.internal.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reads a segment file through a window, so that memory does not depend on the file's size. */
final class SegmentReader implements Closeable {
  static final int WINDOW_BYTES = 1 << 20;

  private final StorageFiles files;
  private final FileChannel channel;
  private final int size;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private int windowOffset;

  SegmentReader(StorageFiles files, Path path) throws IOException {
    this.files = files;
    channel = files.openChannel(path, StandardOpenOption.READ);
    size = Math.toIntExact(channel.size());
  }

  int getSize() {
    return size;
  }

  int getInt(int offset) throws IOException {
    moveWindow(offset, Integer.BYTES);
    return window.getInt(offset - windowOffset);
  }

  /**
   * Returns a heap buffer of the {@code length} bytes at {@code offset}, which the file must have.
   */
  ByteBuffer getBytes(int offset, int length) throws IOException {
    moveWindow(offset, length);
    return window.slice(offset - windowOffset, length);
  }

  @Override
  public void close() throws IOException {
    files.closeChannel(channel);
  }

  private void moveWindow(int offset, int length) throws IOException {
    if (offset < windowOffset || offset + length > windowOffset + window.limit()) {
      window = ByteBuffer.allocate(Math.max(length, Math.min(WINDOW_BYTES, size - offset)));
      windowOffset = offset;
      StorageFiles.readFully(channel, window, offset);
    }
  }
}
