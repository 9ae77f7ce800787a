package io.crashpoint.raft.internal.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A file that is written under a temporary name and then renamed, so that its final name never
 * shows partial content. The order is: write, sync, rename, sync the directory. A crash before the
 * rename is durable leaves the old target and perhaps the temporary file, which recovery deletes.
 */
final class TemporaryFile {
  private final StorageFiles files;
  private final Path temporaryPath;
  private final Path targetPath;
  private @Nullable FileChannel channel;
  private long size;

  TemporaryFile(StorageFiles files, Path targetPath) {
    this(files, targetPath, "");
  }

  /** Uses {@code qualifier} to tell this file from other temporary files with the same target. */
  TemporaryFile(StorageFiles files, Path targetPath, String qualifier) {
    this.files = files;
    this.targetPath = targetPath;
    temporaryPath =
        targetPath.resolveSibling(
            targetPath.getFileName() + qualifier + StorageFiles.TEMPORARY_SUFFIX);
  }

  /** Appends the remaining bytes of {@code buffer}; the first call creates the file. */
  void appendBytes(ByteBuffer buffer) throws IOException {
    if (channel == null) {
      channel =
          files.openChannel(temporaryPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }
    long offset = size;
    size += buffer.remaining();
    StorageFiles.writeFully(channel, buffer, offset);
  }

  void syncContent() throws IOException {
    Objects.requireNonNull(channel, "nothing was written").force(true);
  }

  void renameToTarget() throws IOException {
    files.closeChannel(channel);
    Files.move(temporaryPath, targetPath, StandardCopyOption.ATOMIC_MOVE);
  }

  Path getPath() {
    return temporaryPath;
  }

  void deleteFile() throws IOException {
    files.closeChannel(channel);
    Files.deleteIfExists(temporaryPath);
  }
}
