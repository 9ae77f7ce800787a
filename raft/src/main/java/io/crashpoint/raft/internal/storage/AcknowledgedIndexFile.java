package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.internal.Encoding;
import io.crashpoint.raft.internal.TaskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * The index through which the log is synced and may have been acknowledged. It tells damage to the
 * last batch from a torn write.
 *
 * <pre>
 * magic, version, index, checksum
 * </pre>
 *
 * <p>The index is raised in place, and only while the log has no unsynced record. So a crash tears
 * this file or the log, and never both.
 */
final class AcknowledgedIndexFile {
  /** There is no file, as in a directory of a release before 0.4.0. */
  static final long ABSENT = -1;

  /** The file is torn or damaged. */
  static final long UNREADABLE = -2;

  private static final String FILE_NAME = "acknowledged-index";
  private static final int MAGIC = 0x43504149;
  private static final int VERSION = 1;
  private static final int FILE_BYTES = 3 * Integer.BYTES + Long.BYTES;

  private final StorageFiles files;
  private final TaskQueue queue;
  private final Path directory;
  private final Path path;
  private boolean present;
  private @Nullable FileChannel channel;

  AcknowledgedIndexFile(StorageFiles files, TaskQueue queue, Path directory) {
    this.files = files;
    this.queue = queue;
    this.directory = directory;
    path = directory.resolve(FILE_NAME);
  }

  /** Returns the saved index, {@link #ABSENT} or {@link #UNREADABLE}. */
  long readIndex() throws IOException {
    present = StorageFiles.listFiles(directory, FILE_NAME).contains(path);
    if (!present) {
      return ABSENT;
    }
    byte[] bytes = Files.readAllBytes(path);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int checksumOffset = FILE_BYTES - Integer.BYTES;
    // A write in place would not repair a file of another size.
    present = bytes.length == FILE_BYTES;
    if (!present
        || buffer.getInt(checksumOffset) != Encoding.computeChecksum(bytes, 0, checksumOffset)) {
      return UNREADABLE;
    }
    try {
      Encoding.verifyFormat(buffer, MAGIC, VERSION);
      return Encoding.getCounter(buffer);
    } catch (IllegalArgumentException e) {
      throw new CorruptStorageException(path, e);
    }
  }

  /** Makes {@code index} durable before the running job continues. */
  void saveIndex(long index) throws IOException {
    if (present) {
      StorageFiles.writeFully(getChannel(), encodeIndex(index), 0);
      queue.insertSteps(this::syncContent);
    } else {
      replaceIndex(index);
    }
  }

  /**
   * Like {@link #saveIndex}, for an index that may be lower. After a failed sync in place, recovery
   * would read the lower index while the disk still held the higher one.
   */
  void replaceIndex(long index) throws IOException {
    files.closeChannel(channel);
    channel = null;
    present = true;
    TemporaryFile file = new TemporaryFile(files, path);
    file.appendBytes(encodeIndex(index));
    queue.insertSteps(
        file::syncContent, file::renameToTarget, () -> StorageFiles.syncDirectory(directory));
  }

  private static ByteBuffer encodeIndex(long index) {
    ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES).putInt(MAGIC).putInt(VERSION);
    Encoding.putChecksum(buffer.putLong(index));
    return buffer.flip();
  }

  private void syncContent() throws IOException {
    getChannel().force(false);
  }

  private FileChannel getChannel() throws IOException {
    if (channel == null) {
      channel = files.openChannel(path, StandardOpenOption.WRITE);
    }
    return channel;
  }
}
