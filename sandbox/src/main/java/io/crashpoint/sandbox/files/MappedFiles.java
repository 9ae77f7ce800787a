package io.crashpoint.sandbox.files;

import io.crashpoint.disk.DuplicableChannel;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.util.IdentityHashMap;

/**
 * Replaces memory-mapped files with direct buffers whose changes are copied to the file: after each
 * {@code put} on a variable of type {@link MappedByteBuffer}, and in any case before {@code force}.
 * A buffer does not see later writes through a channel.
 */
public final class MappedFiles {
  private static final int PAGE_BYTES = 4096;

  private MappedFiles() {}

  /**
   * A writable mapping.
   *
   * @param channel stays open when the channel that was mapped is closed
   * @param fileContent the mapped range as last copied to the file
   */
  record Mapping(FileChannel channel, long position, ByteBuffer fileContent) {}

  @Replaces(FileChannel.class)
  public static MappedByteBuffer map(
      FileChannel channel, FileChannel.MapMode mode, long position, long size) throws IOException {
    if (!(channel instanceof DuplicableChannel simulatedChannel)) {
      return channel.map(mode, position, size);
    }
    growFile(channel, position + size);
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(size));
    while (content.hasRemaining()) {
      channel.read(content, position + content.position());
    }
    ByteBuffer buffer = ByteBuffer.allocateDirect(content.capacity()).put(content.flip()).flip();
    if (mode == FileChannel.MapMode.READ_WRITE) {
      getMappings()
          .put(buffer, new Mapping(simulatedChannel.duplicateChannel(), position, content.clear()));
    }
    return (MappedByteBuffer)
        (mode == FileChannel.MapMode.READ_ONLY ? buffer.asReadOnlyBuffer() : buffer);
  }

  @Replaces(MappedByteBuffer.class)
  public static MappedByteBuffer force(MappedByteBuffer buffer) {
    Mapping mapping = (Mapping) getMappings().get(buffer);
    if (mapping == null) {
      return buffer.force();
    }
    writeChanges(buffer);
    try {
      mapping.channel.force(false);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return buffer;
  }

  @Replaces(MappedByteBuffer.class)
  public static MappedByteBuffer force(MappedByteBuffer buffer, int index, int length) {
    return force(buffer);
  }

  /** Copies each changed page of {@code buffer} to its file, as the page cache would hold it. */
  public static void writeChanges(ByteBuffer buffer) {
    Mapping mapping = (Mapping) getMappings().get(buffer);
    if (mapping == null) {
      return;
    }
    ByteBuffer current = buffer.duplicate().clear();
    for (int start = 0; start < current.capacity(); start += PAGE_BYTES) {
      int length = Math.min(PAGE_BYTES, current.capacity() - start);
      ByteBuffer page = current.slice(start, length);
      if (!page.equals(mapping.fileContent.slice(start, length))) {
        mapping.fileContent.put(start, page, 0, length);
        try {
          while (page.hasRemaining()) {
            mapping.channel.write(page, mapping.position + start + page.position());
          }
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
    }
  }

  /** Extends the file with zeros if it is shorter than {@code length}. */
  static void growFile(FileChannel channel, long length) throws IOException {
    if (channel.size() < length) {
      channel.write(ByteBuffer.allocate(1), length - 1);
    }
  }

  private static IdentityHashMap<ByteBuffer, Object> getMappings() {
    return Sandbox.getCurrent().getRunState().mappings;
  }
}
