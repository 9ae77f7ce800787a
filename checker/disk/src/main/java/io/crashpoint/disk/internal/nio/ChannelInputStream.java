package io.crashpoint.disk.internal.nio;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * An input stream over a channel. The JDK's own adapter splits {@code transferTo} into different
 * writes in different releases, which would change the crash points of a seed.
 */
final class ChannelInputStream extends InputStream {
  private static final int TRANSFER_SIZE = 8192;

  private final FileChannel channel;

  ChannelInputStream(FileChannel channel) {
    this.channel = channel;
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    return channel.read(ByteBuffer.wrap(bytes, offset, length));
  }

  @Override
  public int available() throws IOException {
    return (int) Math.min(Integer.MAX_VALUE, Math.max(0, channel.size() - channel.position()));
  }

  @Override
  public long skip(long count) throws IOException {
    long position = channel.position();
    long skippedCount = Math.max(-position, Math.min(count, channel.size() - position));
    channel.position(position + skippedCount);
    return skippedCount;
  }

  @Override
  public long transferTo(OutputStream output) throws IOException {
    byte[] buffer = new byte[TRANSFER_SIZE];
    long total = 0;
    for (int count = read(buffer); count >= 0; count = read(buffer)) {
      output.write(buffer, 0, count);
      total += count;
    }
    return total;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
